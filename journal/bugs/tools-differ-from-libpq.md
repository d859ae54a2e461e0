# C22: the tools verified servers unlike libpq

Found by a model that compared `kintsugi status` with `psql`. Our own client ignored `sslrootcert=system` and required channel binding, and matched addresses by other rules.

**Fix.** The tools use libpq, and our URL parser, protocol client and host check are deleted. Debian's libpq cannot be linked statically, so the binary now needs `libpq5` and shares its `libssl3`.
libpq 15 itself takes `sslrootcert=system` for a missing file, so we translate that value.

**The load generator.** With one thread, 192 connections and 80,000 requests on a busy machine, it used 1.4 to 1.8 CPU s before and 2.2 to 2.3 s after. We guessed at libpq's allocations, but
0.9 s of that were logins: libpq derives the SCRAM key each time, where we had cached it. The requests themselves cost no more. Logins now run on other threads, so that reconnecting delays no
measured request. libpq 15 sends each pipelined request by itself; `TCP_CORK` joins them again. It also sends a Describe with each request, as pgbench does,
so compare servers only with the same generator.

**Test.** `test_tools_refuse_plaintext_where_the_url_forbids_it` in `tests/cluster/test_tls.py`.
