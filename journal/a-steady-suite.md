# A suite that is steady, and able to fail

## The problem

Two of four releases were held up by one test each. `test_an_area_without_a_worker_shows_in_metrics_and_status` failed 2 times in 24 at 33868b8a.
The test before it paused a gateway. That woke with expired leases and said for a moment that it had no worker, which satisfied the next test's waits.
At the same time several checks could not fail, whatever the product did.

## Tests that share a cluster

| Option | Verdict |
|---|---|
| One more wait in that test | It passed 14 of 14, but six other places had the same shape. |
| Each test ends by waiting for health | A test that fails halfway never gets there, and each new test can forget it. |
| A cluster for each test | About 300 tests share one, and a start takes 3 to 10 s. |
| **One fixture, used by every test, that waits for health first** | Chosen. It asks the local view and the dispatcher's, since each learns of a lost worker by its own clock. |

The six like places now wait for their exact sign, and not for any failing status. Two tests that broke their shared cluster for good have one of their own.

`pytest --shuffle SEED` shuffles each file's tests. The first shuffle found one bug of the product, [B2860](bugs/b2860-a-probe-that-hangs-up-spoils-the-log.md),
and a button's name that matched version 10 as well as version 1. Its other failures were tests that tell one story, or move the horizon for good. Those are marked `in_order`.

**A wrong guess.** That every shared cluster is meant to be healthy. The tests of refounding leave theirs without files or stores on purpose, and waited two minutes each.

## A test that timed the machine

`test_an_engine_that_may_be_too_poor_for_a_run_is_not_passed_in_silence` failed once on busy cores. With its seed, HiGHS is slow to prove one call. At the limit of 28 s it stopped
with a gap of 99.5%, of which `conform` rightly warned. Four processes a core repeated that. The test now lifts the limit.

## Expected failures

Eighteen marks accepted any assertion. A test now states its symptom with `expect`, and a mark that accepts `AssertionError`, or is not strict, is an error.
All were run with `--runxfail`, and each failed at its symptom. The first attempt put H1004's one load too late, which the stricter mark showed at once.

## The loosenings since 01ec76e4

This reader had made none of them.

| Check | Verdict |
|---|---|
| The differential check rounded its allowances up | **Undone.** They round down, and named seeds have none. |
| It allowed needless shedding beside a black box | **Undone.** It is W920. |
| Its studies had at most 6 periods | A quarter now have 12 or 24. |
| The meshed check passed without schedules | It fails unless more runs publish than have no schedule. |
| S1350's tests read ten inquiries | A whole run is measured too. It shows 8 of 19 sizes roughly, where chance shows 6 and the limit is a quarter. That is U64. |
| Any area may give a change of residual for an alternative | The old check was **wrong.** That is a residual, which the brief lets leave. What it shows is U64. |
| *Passed hours* | The old check was **wrong,** since the manual has a late run keep more. [It has been tightened to the manual's rule](changed-tests.md). |
| `mayBeLate` | The old check was **wrong.** A run that misses a gate has another problem, and the manual has it negotiate again. The time that this costs is H1008. |
| The chains accept a schedule that exists only within the ties' tolerance | The old check was **wrong:** the second promise allows 0.5 MW, and no central optimum exists to compare with. |
| *Steady* believes the product's validator about corrections | **Not settled.** It should work them out from the calls, as *carried* does. |
| The chains accept 0 to 98 void numbers, excuse a tail beside a measurement, and copy the 90% rule | **Not settled.** Only the simulator has the exact numbers. |
