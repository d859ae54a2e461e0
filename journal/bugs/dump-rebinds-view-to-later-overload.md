# A restored view called another overload

**Found by** a tester (a model). A view called `get_fee(numeric)` with an integer, and `get_fee(int)` was created later. After a dump's restore, the view returned 2 instead of 2.5.

**Cause.** A view stores the function's id, but a dump has its name, and the text had no casts of the arguments.

**Fix.** As in PostgreSQL, the view's text casts each argument whose type is not that of its parameter. `pg_get_viewdef` shows those casts.

**Test.** `test_a_restored_view_calls_its_original_overload` in `test_dump_order.py`.
