# The version gate

Each release needed a full stop, since a handshake required equal wire versions.

| question | choice | rejected |
|---|---|---|
| Who may talk | Binaries whose ranges of cluster versions overlap. | Negotiating a version for each channel: Raft entries and log entries outlive the channel, so only a cluster-wide version can say what may be written. |
| When new formats begin | At an operator's `finalize_upgrade`. | Automatically once all nodes are new: that would end the way back at the moment when the new code first serves everything. |
| Which nodes count | All that are not removed, by their last registration, checked when the command is applied. | Only those that are up: a node that is down would return with the old binary and its data. |
| An old binary after that | A worker is refused at its registration. A Raft member exits when it applies the command or loads an image. | Ignoring unknown fields, which protobuf would do silently. |

CI has one build, so an environment variable makes it act as the next release. That tests the gate, but no real difference of formats: `KINTSUGI_PREVIOUS_BINARY` runs the same test between
two builds.

Increments of one counter reach few of the paths that differ between releases: commits on several shards, snapshots, copies. So the real builds also roll under the black-box checker, in a random order of nodes,
with a killed worker and rebuilt placements while half of them are new. CI skips that test, since it has one build.

| 0.6.0 (80f3a624) beside | increments | checker: acknowledged, refused, unknown | repairs | violations |
|---|---|---|---|---|
| b5c30d68 | No request failed. | 96,065, 10,868, 571 | 276 | 0 |
| 9b4a9625 | No request failed. | 102,992, 10,518, 581 | 279 | 0 |

The checker's refusals include those that it provokes, and its clients stay on a coordinator that restarts.

New SQL could also send an old worker text that it cannot run. So the differential test and the tests of statistics, `MERGE`, `EXPLAIN`, routines, dumps and exports ran once with the coordinators and one worker at 74ac0db8, and
the other workers at 0.6.0. Of 267 tests, 265 passed. The other two need an export to outlast a worker's restart, which 0.6.0 cannot give; the one whose error was shown got `40001`.

The first name of the new column of `kintsugi.nodes` was `version`. It made an existing test's join ambiguous, and so would have broken users' queries too.

`cluster_secret` rotates in three rounds, since a node must accept the new secret before any other uses it. The server answers with whichever secret the client has proved.
