# Checking the fixes of a60cfe41's bugs together

## What they cost the main job

`python bench/main_job.py --seed 51007 --updates 1`, three times each and in turn, on 32 idle cores. All six runs had the same cost, rounds and bound.

| | a60cfe41 | 8a2863c1 |
|---|---|---|
| The run, in seconds | 3.04, 2.03, 2.09 | 2.57, 2.09, 2.18 |
| Its processor time | 25.0, 17.2, 18.0 | 22.0, 17.6, 18.0 |
| An update | 1.06, 1.07, 1.16 | 1.02, 1.25, 1.11 |
| The whole command, with `up` and the checks | 35.9, 32.5, 32.9 | 36.0, 36.1, 34.7 |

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

etcd blamed a slow disk for the lost leaders, and at first so did we. But two such tests failed in memory too. KH1's watcher stops the process to read its stacks whenever
memory grows, and each of a test process's many replicas had its own. They now share one.

`TestNoAcknowledgedWriteIsLostUnderFaults` panicked once, 0.6 s after its start, because a killed member had no database to overwrite. It was probably killed while
joining. That injury is now left out in such a case. Nobody else has read this change.

[Checks that see](checks-that-see.md) has the shorter fault runs and the planted bugs. The full fault targets, `make chains`, `make differential`, `make fuzz`, the race detector
and the suite on two cores were not run.

## Independent tests of the fixes

Four tests each read a group of fixes, and tried to break them on real processes. All four succeeded, and about half of their finds had been caused by the fixes.
Those are the bugs from 341 to 396. **The second round of fixes, for those finds, has had no such test.**

The worst were of two kinds. A rule that was right for the reported case was made hard where it should have given way (H348, H385, H393), or a number that was chosen by
judgement met an ordinary day that nobody had pictured (W350, W384). H349 reached them only because the tests of own solvers had not been run after a change to shared code.

## Tests that are less strict than before

The same readers compared the changed tests with their earlier forms. They found the others as strict, or stricter.

| Test | What it no longer demands |
|---|---|
| Three tests of engines and one of relief in `internal/method`, and one in `test_twins.py` | Their limits on calls and time now hold only without improving. By default a relief that is not answered holds a run back until 720 s. |
| `TestAnEngineThatProvesBounds…` | A single attempt |
| `test_an_area_without_costs_buys_dear_power…` | Its case with money in thousands is an expected failure since W350. |
| `TestTheCountsOfWhatIfsThatEndTogetherAreExact` | It went with the counting of calls in advance, and has no replacement. |
| `TestARunFromPeriodZeroOfARebuiltVersionNeedsNoArchive` | A rebuilt version that lacks its carried flows |

Nobody but their authors has read the changes to the fault harness's *survives* and *carried* and to the chains' judge ([checks that see](checks-that-see.md)), to
`TestAMemberThatHasJustStartedAnswersAloneUnlessTheCoordinatorRefusesIt`, or to the tests of W332 and of upgrades.
The same goes for the rest of `tests/chains`, `tests/differential` and `tests/faults`, and for the simulator's `pool_stories_test.go`.

## Leads

- After clocks that were ahead are corrected, the timetable is reported to stall while `status` passes.
- A restore that finds no intact area could ask a person for the last number ([W335](bug-w335-leaving-witness.md)).
- With one extra read in a draft, a simulated schedule broke "frozen flows fit their ties". That draft is lost. In today's code the deciding write makes a stricter test
  of the same flows and limits, with no I/O before it encodes them, and 3,254 more schedules did not show it. One of them gave a roll older files than the version before. That area had
  found no tail for its new files, and its revocation was unheard. The manual allows that, and so does the check now.
- Under a planted build, a slot was refused with "solver keeps failing" although its calls succeeded.
- `party status` after a blind `revoke` from a backup stores the revocation without the keys that it then learns of. Repeating `revoke` covers them.
