# Stalls at the system's limits (open)

Testers, which were models, found these on e8f966f, and their scripts still showed them on 0.7.0 before its fixes of row locks. No fix has been tried.

| id | symptom | cause | next step |
|---|---|---|---|
| L1 | While a coordinator is silent, one reference write stops every statement that uses the table for up to 3 s. | The write is applied at once, and each statement that may have seen it waits for every coordinator. | Let readers use the last confirmed version. |
| L2 | A hot row with 3,800 waiting clients commits almost nothing. | Each tick and each release wakes every waiter, and a commit queues behind them. | Wake only the waiters of a released tag. |
| L3 | With 4,500 clients, throughput stays below a tenth after a failover. | Each request scans every holder of the shard and table tags, and open transactions accumulate. | Count holders by mode. |
| L4 | 150 reports block all writes of a shard. | They take the threads that writes need. | Reserve threads for writes. |
| L5 | Many `SKIP LOCKED` statements beside many locks cause a failover. | Each copies the shard's lock table. | Share it. |
| L6 | Each further statement of a large open transaction is slow. | The transaction is replayed for each. | |
| L8 | A cascade waits for, and blocks, writers of other co-located tables. A constraint's validation aborts their idle transactions. | Both fence the whole group, and the cascade locks whole shards. | Fence and lock only the tables involved. |

`test_open_wait_issues.py` shows L1 and L8. L2 to L6 need thousands of clients or a measured rate, and have no test in the repository.
