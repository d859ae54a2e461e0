# H32: a cancel or a disconnect missed its statement, or hit the next one

Found by a model that tested clients and access control independently.

| symptom | cause | fix |
|---|---|---|
| A client that disconnected behind 256 KiB of pipelined input kept running, and its transaction committed. | Reading was paused, which hides the end of the stream. | After 250 ms of such a pause the session sends the probe that it uses after a half-close. A closed socket answers with a reset. |
| A cancel and `statement_timeout` did not end the fetch of a portal or cursor. | That loop had no cancellation and no timer. | `FetchRows` has both. |
| A cancel between Parse and Bind failed the next statement, and a termination there gave no `57P01`. | Only ReadyForQuery made a session idle. | A session that waits for any message ignores a cancel, and can be ended at once, also by SIGTERM. |
| A cancelled regular expression kept a thread for long statements busy, so that others timed out. | One call of RE2 cannot be interrupted. | A long search first tries prefixes that double in size, with a check between them. Refusing by size would have refused fast matches too. |

A match thus runs on for about as long as it had run. One that finds nothing in a large text scans up to three times as much.

**Tests.** In `tests/cluster/test_portals.py`: `test_cancelled_regular_expression_stops`,
`test_disconnect_behind_unread_input_ends_the_statement`,
`test_fetch_of_remaining_rows_can_be_cancelled` and `test_session_that_waits_for_a_message_ignores_a_cancel_and_ends_at_once`.
