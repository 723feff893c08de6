# The checks of 0634bfae

The daemon, the workers and the solvers have not changed since this commit. Only the Python client's reading of an index's name has.
Each check ran unshortened on three or four cores of its own, with up to seven side by side. The host took up to 61% of the machine's processor time, and 20 to 35% in most samples.
So they took up to two and a half times as long as before, and **not all of them fitted.** None was run again after it failed.

| Check | Cores, minutes | Result |
|---|---|---|
| `faults` | 4, 42 | Passed, with 508 faults, 274 versions and 255,000 calls. |
| `faults-bids`, `-archive`, `-hostile`, `-restores`, `-disks` | 4, 4 to 13 | Passed. |
| `fuzz` | 4, 11 | Passed. |
| `faults-absent` | 4, 66 | **Broke** *prompt* twice in 406,000 calls, which is B1695. One refusal came 2.4 s after its deadline, and one read took 5.1 s. Both fell in minutes in which the host took a third or more, but that was not shown to be the cause. |
| `faults-held-bids` | 4, 6 | **Broke** *survives* four times, which is H1692. An area's workers were down for 38 s, because the story waited 31 s for a held run. Four runs of other scenarios could not hold that area, and were refused by the rule of 30 s in `solver_down.go`. |
| `faults-copies` | 3, 21 | **Broke** *survives* once, which is H1694. It kept *available*, which it had broken on three cores at 5f577bdd. |
| `chains`, seeds 200000 to 200199 | 4, 51 | 199 passed. One **failed** since a version had no gap bound, which is B1693. |
| `faults-chains` | 4, 16 | All 24 passed. |
| `differential`, from seed 210000 | 3, 22 | **Failed,** and was stopped after about 100 of its 1,000 seeds. Beside an engine, the update of 210094 was 0.2% dearer than a first run, as in W1720. Seed 210100 had the cheapest schedule, but no proof. |
| `faults-hold`, `-day` | 4 and 3, 17 | Stopped unfinished and unjudged, to free the cores for the test suite. |
| `make demo` in a fresh clone; the README's program from the wheel and from a git URL | | Passed. |

These ran within the ninety minutes before, and **not on this commit.**

| Check | Commit | Result |
|---|---|---|
| `planted` | 33868b8a | All 21 were caught. |
| `faults-slow` | 33868b8a | Passed. |
| `faults-absent-day` | 33868b8a, ef084208 | Passed twice. |
| `faults-flips` | 06e02e95 | Passed. |
| [The independent record](the-independent-record.md) | 2b2ab7ca, 71fe6215 | It led to W1760 and W1761. The second record broke no promise. |
| `chains`, 323 seeds from 180000 | 33868b8a to b83b8df1 | Six **failed:** one by W1751, which is fixed, one by H1752, and four by the judge's mistakes. |
| `bench shadow-day`, with and without reactances | 33868b8a | Both days committed all 25 runs, and all were valid. |

**Not run since 33868b8a:** `faults-events`, `-storage`, `-loops`, `-pool`, `-clocks`, `-partitions`, `go test -race`, the scripts of the earlier bugs, and the suite on two or eight cores.

## The suite on fifteen cores

`.ci/run` **failed** at 0634bfae, beside the checks above. The Go and Python tests passed. One test had a wrong type, which is mended.
And `TestPromisesHoldUnderFaults` saw no new run commit within two minutes. Its logs show slow progress, and no hang or loss:

- No replica logged an election, a disk wait or an error in that time, and one version did commit. Its run had been submitted 1.6 s too early to count.
- That run had started again on two new bases. As the oldest, it had the workers ahead of the two runs that could count, and those were advancing.
- A fixing solve took 40 to 66 ms at the median, against 17 to 21 ms five minutes earlier. The logs cannot tell the host's share in that from the test's own load.
- A rehearsal of that run took 106 rounds with the coordinator's method of 33868b8a too.
- The plan that two gateways "never served" is in all nine stores. The failure had skipped the last reading.
