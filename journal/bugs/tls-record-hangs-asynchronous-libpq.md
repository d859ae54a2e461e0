# H55: psycopg 3 hangs on some result sizes over TLS

**Found by** a model that checked the project's assumptions about its libraries.

**How it showed.** A result of 442, 885 or 1,180 rows of 100 bytes never arrived, while the server showed the session as idle.

**Cause.** The server sent TLS records of 16 KiB. libpq reserves only 8 KiB for one `SSL_read`, and `PQconsumeInput` does not
drain OpenSSL's buffer, so the end of the last record stayed there while the client waited for the socket.

**Fix.** `TlsContext::Load` limits sent records to 8 KiB, which is what PostgreSQL sends at a time.

**Cost.** About 22 more bytes for each 16 KiB, also between nodes. Its speed was not measured.

**Test.** `tests/cluster/test_tls_results.py`.
