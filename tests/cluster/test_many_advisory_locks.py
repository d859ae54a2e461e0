"""Advisory locks near their limit."""

import resource
from concurrent.futures import ThreadPoolExecutor

HOLDER_COUNT = 20
CLIENT_COUNT = 1000


def test_burst_of_requests_beside_many_held_locks_ends_no_lease(start_cluster):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster(workers=1, racks=1)

    def take_locks(index):
        holder = cluster.connect(1)
        for number in range(300):
            holder.execute("SELECT pg_advisory_lock(%s, %s)", [index, number])
        return holder

    with ThreadPoolExecutor(HOLDER_COUNT) as pool:
        holders = list(pool.map(take_locks, range(HOLDER_COUNT)))
        clients = list(pool.map(lambda _: cluster.connect(), range(CLIENT_COUNT)))
    for _ in range(3):
        for key, client in enumerate(clients):
            client.pgconn.send_query(b"SELECT pg_advisory_xact_lock(%d)" % key)
        for client in clients:
            while (result := client.pgconn.get_result()) is not None:
                assert not result.error_message
    for index, holder in enumerate(holders):
        assert holder.execute("SELECT pg_advisory_unlock(%s, 0)", [index]).fetchone() == (True,)
    for connection in holders + clients:
        connection.close()
