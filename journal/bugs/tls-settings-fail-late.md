# H37: TLS files passed `--check-config`, and gave an unusable cluster

Found by a model that tested the project's assumptions about its libraries independently.

| files | cause | fix |
|---|---|---|
| `tls_ca_file` is an intermediate authority | OpenSSL requires a self-signed root by default. | `X509_V_FLAG_PARTIAL_CHAIN` |
| a certificate with only `serverAuth` | A connecting node was verified as a client. | Both directions verify the server purpose. |
| an Ed25519 certificate | Channel binding was offered, but is undefined without a digest. | It is not offered. |
| a missing file, or a certificate of another authority | The check loaded nothing. | It loads the files, and a node verifies its own certificate. |

**Tests.** `tests/cluster/test_tls.py`.
