# H65: three faults of certificate reloads

**Found by** a model that tested the project's assumptions.

| symptom | cause | fix |
|---|---|---|
| SQL clients got a certificate that the node had rejected. | The SQL port reloaded the files by itself, without `tls_ca_file`. | Both ports share one reload. It keeps neither context unless both load and the files have not changed meanwhile. |
| A key with a passphrase stopped all reloads. | OpenSSL prompted on the standard input. | A callback refuses, and the error names the passphrase. A subscription's `sslkey` gets libpq's hook, for the same reason; that has no test. |
| A hung read of a certificate removed a worker's placements. | The monitor of disk stalls watched every read. | The reloading thread is exempt. |

**Cost.** A node no longer asks for a passphrase at its start either.

**Tests.** In `tests/cluster/test_tls.py`: `test_rejected_certificate_is_not_served_to_sql_clients`, `test_reload_refuses_a_key_with_a_passphrase` and `test_hung_read_of_a_certificate_is_no_stalled_disk`.
