# The differential test's evaluation suite

Independent testers found wrong answers that a million generated statements had missed. The generator's tables fit one page,
every order was total, and no statement had a volatile call, a subquery in several comparisons, or a stored aggregate. It
counted `40P01` and `54001` as refusals, and compared only answers, so it did not see a write that replays differently.

The suite `evaluation` generates these. Where ties leave the result to the plan, a statement counts the rows that contradict
each other, which must be 0 in both systems. Each job has its own cluster, and a faulty placement fails the run.

| binary | run | result |
|---|---|---|
| 0.4.0 | `evaluation`, seeds 0 to 11, with a statement timeout of 2 s | Differences in all 12 seeds, and two lost connections |
| with the fixes of c6ab081 | `evaluation`, seeds 100 to 563: 120,146 statements | No difference; 1.5% refused |
| with those of fc628cb | `evaluation`, seeds 1000 to 1116, and `general`, seeds 5000000 to 5000156: over 30,000 and 60,000 statements | No difference |

The suite found no new bug. It was written after the fixes by the model that made them, and it measures no time, so it missed
the [quadratic `RETURNING`](bugs/returning-order.md) that one of them caused. No seed on 0.4.0 made a placement faulty, so only
[its own test](bugs/named-query-not-replayed.md) is known to reach that bug.
