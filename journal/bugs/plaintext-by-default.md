# C18: the deployment steps left all traffic in plaintext

Found by a model that read the project's documents and TLS code; there was no script.

- The steps in `docs/deployment.md` now create certificates, and set `node_tls` and `sql_require_tls`.
- The tools defaulted to `sslmode=disable`. They now have libpq's modes, variables and default, including `verify-full`. `allow` acts
  like `prefer`, which does not fall back to plaintext after a failed handshake.
- `node_tls` checks no host name, so the holder of any certificate of the authority could relay the proof of `cluster_secret`, and
  then read the traffic. The proof now includes the session's `tls-exporter` value. That needs no host names, which nodes behind
  changing addresses could not have.

**Cost.** A tool's connection takes one more round trip.

**Tests.** `tests/cluster/test_tls.py`, in which a proxy with a valid certificate terminates TLS between two nodes.

**A regression of the fix.** A model that tested it found that `PGSSLMODE=require` made `kintsugi cluster start` wait for a local cluster without TLS.
The URLs of a local cluster now ignore the user's TLS defaults.
