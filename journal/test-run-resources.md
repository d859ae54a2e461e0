# What a test run takes, and leaves behind

A run of the whole suite failed on a full disk. One checkout's builds took 14.5 GB, a killed pytest left its clusters running, and passing tests kept their files.

| change | effect |
|---|---|
| Compressed debug information, thin archives, and no relocations in the sanitizers' executables | The four builds took 12.2 GB, 7.0 of them for AddressSanitizer. |
| One executable for the simulator's six test files | Each took 470 MB with AddressSanitizer, and 110 MB in two other builds. |
| The unit tests' executables are deleted before the process tests | Clusters use that space. |
| A watchdog for each pytest process | It kills whatever has that process's `TMPDIR`, and removes the directory, when its pipe closes. |
| At most one test process for each free GiB above 4 | A short disk costs time, and skips no test. |

Debug information was the wrong suspect. Of 465 MB in the sanitized simulator, 58 are that, 226 are the sanitizers' tables and 131 are code.

A PID namespace would end the processes too, but needs privileges and removes no file. A parent that reaps its descendants dies with the process group that it should clean up.

Removing a test's `tmp_path` let pytest give the same name to a later test, which then met the first one's sibling directory. So the empty directory stays until the run ends.

Compiling is bound by parsing, not by optimizing. On a loaded machine three typical files took 9 to 13 s of CPU time with `-O2`, 7 to 12 s with `-O0`, and 6 to 10 s with `-O1` and a precompiled header of the libraries.
