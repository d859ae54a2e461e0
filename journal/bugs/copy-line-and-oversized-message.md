# H38: `COPY` errors named no line, and an oversized message reset the connection

Found by a model that tested clients and access control independently.

**`COPY`.** The search for the violating row repeats halves of the failed write. Outside a transaction block that request also asked the shard
to prepare, so the first half that succeeded ended the search. And a half with a forward reference failed its foreign key. The repeated
request no longer prepares, and a half that fails only a foreign key stays as a prefix of the next attempt, so that a duplicate of one of its rows is still found.

**Messages above 64 MiB.** The socket was closed with unread input, which resets it. The first attempt read the input to its end before closing:
psycopg and asyncpg still reported a lost connection, because they wait for ReadyForQuery. The message is now skipped and fails with an
ordinary `54000`. The error is fatal only if the client sends nothing of the rest for 5 s.

**Tests.** `test_copy_names_the_line_of_a_violation` in `tests/cluster/test_session_state.py`, and
`test_oversized_message_fails_only_its_request` in `tests/cluster/test_portals.py`.
