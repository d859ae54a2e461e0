# W45: nodes with different `tzdata` answered one query differently

Suspected by a model that read the code, and reproduced: a worker whose `Europe/Berlin` had other rules made `SELECT DISTINCT` return two local hours for one instant.

| option | verdict |
|---|---|
| Refuse a node whose files differ | An unattended package upgrade becomes an outage. |
| Compile the rules into the binary | Each change of a zone needs a release, and a rolling upgrade mixes rules again. |
| Send the rules with each statement | A zone's name may come from a column, and coordinators would still differ. |
| The whole database in the metadata | Chosen. Workers receive it once for each process. |

The primary adopts its own files unless their release is older or they were adopted before, so two primaries cannot alternate. An operator's command was rejected, because
a cluster would silently keep outdated rules. A new database is first distributed, and activated 2 s later. Each statement names its database, so one that
spans the activation uses the same rules on all nodes. This replaces the per-lookup check of [the file](zone-update-splits-answers.md).

**Cost.** Nine bytes in each request, none in the log. The primary lists the zone directory every 5 s.

Writes [wait for the rebuild](stale-unique-index-refuses-writes.md) of a unique index on a changed zone.

**Tests.** `test_nodes_with_different_files_give_one_answer` and `test_a_statement_keeps_its_rules_through_an_update` in `tests/cluster/test_time_zone_files.py`.
