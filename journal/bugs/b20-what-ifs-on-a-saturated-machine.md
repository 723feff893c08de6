# B20: What-ifs starved on a saturated machine

**State:** fixed.

**How it showed.** In three [fault runs](../promise-checks.md) on three or four cores, what-ifs missed long deadlines while versions went on being committed.
In one, six what-ifs made 10 to 17 rounds in ten minutes. The same kinds of run kept every promise on six cores.

**The cause.** A what-if's solver has Linux's lowest priority. So its share of a worker ([B6](b6-what-ifs-without-a-seat.md)) gave it a turn, but no processor
while anything else on the machine wanted one.

**The fix** (`worker/ration.py`). The worker compares the processor time that its background solver gets with what it is due. A process cannot raise its priority again, so one that gets
less than half for 5 s is replaced by one at the foreground's priority. While any worker on the machine solves for a publishing run, those solvers share a thirteenth of the
processors' time, and their workers pause them beyond it. A solver that does not starve is left as it was.

The foreground solver was not used for this, since it cannot be paused for a publishing run. Nor do all background solvers start at the higher priority, since they would
then lose the idle time beyond their ration.

**The tests.** `test_a_what_if_gets_its_share_of_a_processor_that_another_solver_keeps_busy` fails without the replacement. It used to compare two bare processes, which no
fix could change, and now asks the same share of a real worker. `test_ration.py` checks the accounts. The other tests of a worker switch the replacement off, since they watch one process.

**The runs again,** on three cores. The recorder's runs 5 and 6 kept every promise, with 10 and 11 what-ifs evaluated. In the second, four solvers were replaced. But run 6 also kept every promise once
at e861da4, with three evaluated, so a single pass proves little. A day with events (`--faults 60 --versions 30`) evaluated 22 what-ifs beside 103 versions, where the run on four cores had evaluated none.
It was **interrupted** after ten minutes, before its read-back, and so counts as failed: *atomic*, *one outcome*, *once a slot*, *admission* and *revoked*, as in that earlier interrupted run.

**The cost.** We ran `bench load what-ifs` with its three publishing runs repeated for 40 s, on three cores beside three busy loops. It had three areas of 300 units, two workers each, and six what-ifs.

| | Publishing runs, against the same without what-ifs | What-ifs, with a deadline of 90 s |
|---|---|---|
| e861da4, one trial | 1.14 times as long | All six were still in round 1 at their deadline. |
| Now, two trials | 1.06 and 1.09 | They ended after 33 to 83 s. |

The first row shows how noisy the ratio is, so it is not shown that the cost stays under a twelfth. Nor was it measured at full size. A starved solver's call and warm models are lost once. A busy worker reads `/proc` twenty times a second. The thirteenth was on top of the second in thirteen that
a worker without pauses gives to what-ifs, which is [B40](b40-two-shares-added-up.md). Workers of an earlier build on the same machine are not counted among those who share it.

**A second reader** found two faults, each with a test that fails without its fix. A solver that was replaced while it loaded, and whose call was then withdrawn, was never forgotten. With an operator's engine, its worker would after eleven minutes have sent
SIGKILL each second to whichever process group had its id by then (`test_a_solver_that_is_dismissed_while_it_loads_is_forgotten`). And a program that ended during a look could be charged twice, which could pause
its solver for minutes. A debt is now half a second at most (`test_a_program_that_is_counted_twice_does_not_cost_minutes_of_pause`).
The replaced test is as strict: it asks for the same twelfth of a real worker, and charges it for loading too. The share beside a publishing run is checked only in the accounts.

## Tests that no longer exist

- `test_a_what_if_gets_its_share_of_a_processor_that_another_solver_keeps_busy` has given way to `test_a_what_if_gets_a_small_share_of_a_processor_that_another_solver_keeps_busy`.
- `test_a_program_that_is_counted_twice_does_not_cost_minutes_of_pause`, `test_a_solver_that_is_dismissed_while_it_loads_is_forgotten` and `test_ration.py` were removed in 67c9328c, with [the what-ifs' own lane](../what-ifs-in-a-lane-of-their-own.md).
