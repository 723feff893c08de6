# The runs that checked the commit certificate

[The design](commit-certificate.md) has its own file. All runs were on two to four cores of a busy machine, and the fault runs had seed 1.

| Run | Commit | Result |
|---|---|---|
| `make faults-restores` | 07225c0b | All 24 checks kept: 37 faults, 6 restores, 52 versions. |
| `make faults-hostile` | About 3cb7fa8f | All 24 checks kept: 29 faults, 71 versions. |
| `FuzzRecollections`, 60 s | 40fa36f0 | Nothing found in 312,763 inputs. |
| The simulator, `-schedules 100000` | 40fa36f0 | Seven kinds passed and two failed before it was stopped. One failure was the simulator's own: it injected solver errors into the real method. The other, in the audit of a held area's plan, was gone at 9c11a920, and was not traced. |
| The simulator, `-schedules 80000` | ff5bf7ba | The 15 kinds that had ended when it was stopped passed, among them all that aim at restores. The timetable's had not ended. |
| `make planted` | 40fa36f0 to ff5bf7ba | The first four bugs were caught. The other twelve patches applied, but were not run to the end. |

The first three are from before the areas' names were hashed.

A repeat of `make faults-restores` at 5c61278e was interrupted after four restores and 40 versions, and **failed three of its 24 checks.** *Atomic* listed plans that a replica
had never served, and *one outcome* the run that was open at the end. We take both for effects of the interruption, which skipped the final reading. *Prompt* listed eight late replies. The five that it printed took just over 5 s,
at one moment before the first restore, while the simulator ran on the same two cores. It was repeated in full at 51e1adf9, below.

## On the merged code

Each ran once, with seed 1, on three or four cores of its own.

| Run | Commit | Faults | Versions | Result |
|---|---|---|---|---|
| `make faults-disks` | eb87bfb3 | 61 | 188 | All kept. |
| `make faults-restores` | 51e1adf9 | 37 | 51 | All kept, through six restores. |
| `make faults-hold` | 51e1adf9 | 387 | 207 | All kept. |
| `make faults-hostile` | 663bde7b | 29 | 76 | All kept. |
| `make faults-day` | 663bde7b | 377 | 171 | All kept. |
| `make faults-held-bids` | 9ecf4f6e | 62 | 44 | All kept. |
| `make faults-archive` | 9ecf4f6e | 19 | 61 | All kept. |
| `make faults-copies` | 9ecf4f6e | 101 | 38 | **Failed** *resumes*: a what-if's round fell from 12 to 11 in a failover. [The cause](a-page-that-does-not-mislead.md#a-large-run-that-seemed-to-stand-still) was new, and is fixed. |
| `make faults-copies` | 58942e4e | 101 | 33 | All kept, after that fix. |
| `make faults-bids` | de00ab1a | 91 | 44 | All kept. |
| `make faults-flips` | 9ecf4f6e | 286 | 196 | All kept. |
| `make faults` | 663bde7b | | | All kept. |
| `make faults-events` | 663bde7b | 376 | 179 | **Failed** *prompt* once: a reply took 5.5 s in the first minute. Not diagnosed. |
| `make faults-loops` | 0c82522c | | 23 | **Failed** *available*, *survives*, *prompt*, *atomic* and *one outcome*. The whole suite shared its cores from its sixth minute, so it proves nothing and must be repeated. |
| `make chains` | 4ec50b3c | | 1,505 | 199 of 200 passed. **Seed 133 failed:** a run beyond the end of a tie's limits was rejected where the chain did not expect that. Not diagnosed. |

The other targets, and `make planted`, were not run to their end. Three earlier runs have no verdict: a `make faults-flips` and a day that were interrupted, and the
short run of `make test` at a69aa145, which committed nothing for two minutes on seven cores that the rest of the suite had overloaded.

The fix to *resumes* shifted the simulator's random numbers, and a planted bug then went uncaught. Only 17 of 5,000 schedules with a lying replica expose it, and the test had 500. It now has 5,000.

The differential check ran at 13afd1c9, on seeds 420000 to 420091 of all thirteen kinds. In 3,107 runs it found no invalid result, broken ramp, false bound, false proof or crash.
Of the 2,863 feasible ones, 16 were refused at their deadline, ten of them with engines beside a slow area, and 13 reached its limit of processor time. Those are [H19](bugs/h19-random-studies-that-are-refused.md).
We did not run the same seeds on the earlier code.
