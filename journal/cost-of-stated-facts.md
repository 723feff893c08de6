# What the stated facts cost, and what has checked them

The record of the past, measured units, joint prices and branch and price must not slow the brief's size.

01ec76e4 and 5455b8ee ran in turn, three times each, on 32 idle cores, with `python -m bench targets hours --seed 131100 --count 2`.
A second, independent checker judged each result. One of the later commit's runs was cut off by a limit of 100 s for the whole command, where its others took 98 s.

| Seconds | 01ec76e4 | 5455b8ee |
|---|---|---|
| Ordinary day, cold | 2.63, 2.56, 2.36 | 2.66, 2.47 |
| Its update | 1.57, 1.70, 1.59 | 1.60, 1.68 |
| Scarce day, cold | 3.33, 3.18, 3.42 | **3.88, 3.52** |
| Its update | 35.7, 32.7, 34.6 | **37.8, 37.1** |

The cold runs' rounds and all gaps are the same. The scarce day is about a tenth slower, which has not been traced. Its update takes over half a minute at both commits.

## The chains

Of 200 fresh chains at 8e0a142a (seeds 101000 to 101199), 196 passed and **four failed,** all by the product's fault.

| Seed | Cause | State |
|---|---|---|
| 101025 | After a roll, a level no longer fitted a store whose capacity had been cut (W1070). | Fixed |
| 101099 | A unit that a run left out kept a replaced run's opening (W1072). | Fixed |
| 101114 | Such a unit's rest omitted an outage, so the gap bound was false (W1073). | Fixed for pglib-uc files, and open for PyPSA |
| 101135 | A worker's gRPC channel could not begin a handshake after a restore (H1074). | The client reconnects. The cause in gRPC is unknown. |

The 200 have not been run again since those fixes.
