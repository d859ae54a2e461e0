# H70: a unique index refused writes after a change of its rules (partly open)

**Found by** the project's own documents, as the cost of [an earlier fix](zone-update-splits-answers.md). After a `tzdata` update, inserts got `55000` until the index was rebuilt, which began up to 5 s later.

**Cause.** The old index cannot decide about duplicates under the new rules. The error was not `40001`, because no coordinator knew whether the rebuild could ever succeed.

**Fix.** The rebuild begins when the new rules take effect, and a write waits for it, as for a lock. One whose transaction may hold the table would block the rebuild, and gets `40001`. If the rows violate the new rules, the primary marks
the index with `has_former_rules`, and the writes then get `55000` at once. After a lock timeout the rebuild is repeated in 10 s instead of 60 s.

| option, rejected by reasoning | why |
|---|---|
| Build the index before the new rules take effect | Until the last table's build ends, the first table's index would enforce rules that no query uses yet. |
| Keep the old rules while an index has duplicates | One table would make every local time of that zone wrong. |
| Scan the table for each new row | The old index would still refuse rows that only its rules make duplicates. |

**What remains.** With duplicates under the new rules, the table takes no inserts until they are deleted. No answer is right for those rows: the constraint is already violated. Other rows could be admitted by a
check beside a non-unique index, which was not tried. After an upgrade from 0.3 or 0.4, the mark is set before the first attempt, so those writes are still refused during the rebuild.

**Cost.** A write may wait for up to `request_timeout_ms`.

**Tests.** In `tests/cluster/test_time_zone_files.py`: `test_writes_wait_for_the_rebuild_of_a_unique_index`. `test_duplicates_under_new_rules_stop_no_other_insert` is expected to fail.
