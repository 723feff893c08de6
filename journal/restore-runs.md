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
at one moment before the first restore, while the simulator ran on the same two cores. That run must be repeated in full.
