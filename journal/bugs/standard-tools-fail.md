# H48, H49, H50: `vacuumdb`, `lost+found` and right-to-left passwords

Found by a model that tried operators' usual tools. The tests are in `tests/cluster/test_operator_tools.py`.

| bug | cause | fix |
|---|---|---|
| `vacuumdb` got `42501` | It names the system catalogs, and `VACUUM` resolved names as a schema change does. | It looks system relations up first. `CREATE TABLE` also accepts `oids = false`. |
| A coordinator did not start | It deleted every entry of `spill/`. | It deletes only the names that it creates, as workers do. |
| A password was refused | SASLprep uses the directions of Unicode 3.2, and ICU has only the current ones. | A table of the 15 ranges that have changed, computed from Python's `unicodedata.ucd_3_2_0`. |
