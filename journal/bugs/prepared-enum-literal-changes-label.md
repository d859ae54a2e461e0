# A prepared enum literal took another label after a rollback

**Found by** a tester (a model). After `ADD VALUE 'medium'`, `PREPARE`, `ROLLBACK TO` and `ADD VALUE 'large'`, the literal `'medium'` meant `'large'`.

**Cause.** A prepared literal follows its value through `RENAME VALUE`, and the second value got the encoding of the first. Its id would not tell them apart either, since a rollback frees that too.

**Fix.** The literal of a value that the published catalog lacks keeps its text.

**Test.** `test_prepared_literal_of_a_rolled_back_enum_value_takes_no_other_label` in `test_object_limits.py`.
