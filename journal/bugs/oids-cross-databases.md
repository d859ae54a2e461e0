# An OID reached the objects of another database

**Found by** a tester (a model). `setval(OID, ...)` changed a sequence in a database to which the role could not connect.

**Cause.** One catalog has all databases, and only names were resolved within one.

**Fix.** The sequence, distribution, size and administrative functions give `42P01` for such an OID, and the `pg_get_*` and description functions NULL.
A cast to `regtype` still printed the name of another database's type, since the session formats types with the whole catalog. It now prints the number.
The same was listed for `regclass` and `regproc`, but did not reproduce: they use the view of the session's database.

**Test.** `test_oids_of_another_database_name_nothing` in `test_second_database.py`.
