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

### The second shuffle

`--shuffle 2` failed 17 tests in seven files. In each, an earlier test had changed the shared cluster, and the product was right.

| File | Failed | What was left behind | Remedy |
|---|---|---|---|
| `cluster/test_benefit.py` | 7 | Going back to version 3 adds a sixth, which changes what was in force. | That test is `in_order`. |
| `cluster/test_daily_limits.py` | 3 | The first test rolls the horizon from the first day, and loads 65 MW that the test of finer rows expects. The last leaves 9,000 MW, beside which 81 MW are not wider. | Those three are `in_order`. |
| `cluster/test_backup_keys.py` | 1 | The new machine's test gives the third replica a new key. | It is `in_order`. |
| `cluster/test_own_archives.py` | 1 | One test loses the first plan for good, and the next deletes the replicas' own archives, so that no file was left to damage. | Both are `in_order`. |
| `cluster/test_starting_state.py` | 1 | Any version. The first test ramps from `flow_t0_mw`, which after a gap counts only at the grid's own `start`. | It is `in_order`. |
| `page/test_changes.py` | 2 | Refused runs. The control room's page shows them for twelve hours, even after a later version, unless they are acknowledged. | The two tests acknowledge earlier refusals first, and still demand a page without any alarm. |
| `page/test_why.py` | 2 | The absent area's test adds version 4, and the others expect version 3. | It is `in_order`. |

The causes were read from the tests and their failures. That of `test_changes.py` was also repeated with two tests, and the alarm that stayed was REFUSED.

The seven files' 49 tests then passed once in their written order and once with `--shuffle 2`, side by side with `--dist loadgroup`.
A mark changes what a seed draws, so this was not the order that had failed. Both mended tests of the page did run after a refusal.
The two unmarked tests of `test_own_archives.py` also passed in reverse. No other seed was tried on these files.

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
