# Checking the fixes of a60cfe41's bugs together

## What they cost the main job

`python bench/main_job.py --seed 51007 --updates 1`, three times each and in turn, on 32 idle cores. All six runs had the same cost, rounds and bound.

| | a60cfe41 | 8a2863c1 |
|---|---|---|
| The run, in seconds | 3.04, 2.03, 2.09 | 2.57, 2.09, 2.18 |
| Its processor time | 25.0, 17.2, 18.0 | 22.0, 17.6, 18.0 |
| An update | 1.06, 1.07, 1.16 | 1.02, 1.25, 1.11 |
| The whole command, with `up` and the checks | 35.9, 32.5, 32.9 | 36.0, 36.1, 34.7 |

With the later fixes (e054e991), seed 52011 took 1.96, 1.73 and 1.60 s, against 2.37, 1.75 and 1.74 s at a60cfe41. Its updates took 0.76 to 0.90 s, against 0.86 to 0.94 s.
Again every run had the same cost, rounds and bound.

Runs beside slow areas and engines take much longer: see [when to stop](when-to-stop.md#what-it-costs).

## Runs

| Run | Commit | Result |
|---|---|---|
| `.ci/run` | 33e6562c | **Failed:** H349, the protocol's number in two tests, a test's forked trust file, a simulated absence, two planted patches, and the list of known issues. |
| `.ci/run` | 8a2863c1 | **Failed:** the list of known issues, and two tests of the replica. Both of their groups lost their leaders in the same instants. |
| `.ci/run` | bd211265 | **Failed:** three such tests of the replica, and one test that lacked a fixture and so depended on the order. |
| The 119 cases that first showed the bugs up to 251 | fc5b4769 | 112 are gone. B212, H203 (twice), H204, H220 and H222 still show. W226's script does not expect the status with which its run is now refused. |
| `make faults ARGS="--faults 120 --versions 40"`, on four cores | fc5b4769 | **Failed** on KB4 alone, after 347 faults and 245 versions. The 159 bits that were flipped under running replicas ended none. |
| `make demo` | fc5b4769 | Passed. |
| `.ci/run`, beside other work | e546cb3b | **Failed:** [S472](bugs/s472-scouting-shows-idle-prices.md) twice, a measurement that was not recorded, two warm runs whose base a clock had cut short, two outdated expectations, and two lists. |
| `make faults-absent-day`, shortened, three times | While the frozen plans were being fixed | One was interrupted, and **broke** *bounded*, which is unexplained. One was cut short, and kept every promise. One ran beside CI, and **broke** *prompt*, *once a slot* and *survives*, undiagnosed. |
| The same, on six cores | 4e2af1b3 | **Interrupted** after 22 minutes and 220 versions, so six promises lacked their final reads. *Past* broke too, because it took `x-outages` for a series. It holds for that record now. |
| `.ci/run` | e054e991 | **Failed** on the list of known issues alone. |
| `.ci/run` | 6c15695e | **Failed** on [H488](bugs/h488-garbage-condemns-a-sound-store.md). |
| Six chains with absences | While the frozen plans were being fixed | Seed 70010 **failed.** By reading, the judge lacks the rule for `--back-to` after an absent roll. |
| The 64 first cases of lost data, security and most wrong answers | 4e2af1b3 | 63 are gone. W226's script does not expect its run's refusal. |

etcd blamed a slow disk for the lost leaders, and at first so did we. But two such tests failed in memory too. KH1's watcher stops the process to read its stacks whenever
memory grows, and each of a test process's many replicas had its own. They now share one.

`TestNoAcknowledgedWriteIsLostUnderFaults` panicked once, 0.6 s after its start, because a killed member had no database to overwrite. It was probably killed while
joining. That injury is now left out in such a case. Nobody else has read this change.

[Checks that see](checks-that-see.md) has the shorter fault runs and the planted bugs. The full fault targets, `make chains`, `make differential`, `make fuzz`, the race detector
and the suite on two cores were [run later](the-long-checks.md).

## Independent tests of the fixes

Four tests each read a group of fixes, and tried to break them on real processes. All four succeeded, and about half of their finds had been caused by the fixes.
Those are the bugs from 341 to 396. Three new searches and seven more tests of fixes found most of those from 398 to 486, and again none came back empty.
Stores took three rounds, since each guess at a model's meaning met another ordinary model. The fixes of H203, W423 and KH28 caused worse bugs, and were undone.
**The fixes of W477, W478 and W481 to W485 have had no such test.** Those of KW2, KW7, W428, W442, W443, L438, S430, S437, H431 to H433 and H435 were only read.

The worst were of two kinds. A rule that was right for the reported case was made hard where it should have given way (H348, H385, H393), or a number that was chosen by
judgement met an ordinary day that nobody had pictured (W350, W384). H349 reached them only because the tests of own solvers had not been run after a change to shared code.

## Tests that are less strict than before

The same readers compared the changed tests with their earlier forms. They found the others as strict, or stricter.

| Test | What it no longer demands |
|---|---|
| Three tests of engines and one of relief in `internal/method`, and one in `test_twins.py` | Their limits on calls and time now hold only without improving. By default a relief that is not answered holds a run back until 720 s. |
| `TestAnEngineThatProvesBounds…` | A single attempt |
| `test_an_area_without_costs_buys_dear_power…` | Its case with money in thousands is an expected failure since W350. |
| `TestTheCountsOfWhatIfsThatEndTogetherAreExact` | It went with the counting of calls in advance. It has since been restored, and compares each count with the answers that left. |
| `TestARunFromPeriodZeroOfARebuiltVersionNeedsNoArchive` | A rebuilt version that lacks its carried flows. [That case](bugs/kh14-a-ramp-in-the-archive.md) has since got a test of its own. |
| `TestAMoveThatIsAlreadyTooDearIsNotFinished`, and the reference in `seeds_test.go` | They run without scouting. |
| The tests of a model file's roll | A closed day whose inflow varies now needs `first_inflows`. |
| The fault check's `keepsPlan` | The open periods of a plan that was never followed. Only `feasible` judges those. |
| Its `opensUnconfirmed` and `miscarried` | They believe that a vote has no tail, and where an area's own plan has left its units. The chains judge both. |

[Checks that see](checks-that-see.md) has the second reading of the others.

## Leads

- A restore that finds no intact area could ask a person for the last number ([W335](bugs/w335-leaving-witness.md)).
- With one extra read in a draft, a simulated schedule broke "frozen flows fit their ties". That draft is lost. In today's code the deciding write makes a stricter test
  of the same flows and limits, with no I/O before it encodes them, and 3,254 more schedules did not show it. One of them gave a roll older files than the version before. That area had
  found no tail for its new files, and its revocation was unheard. The manual allows that, and so does the check now.
- Under a planted build, a slot was refused with "solver keeps failing" although its calls succeeded.
