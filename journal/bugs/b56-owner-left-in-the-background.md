# B56: a run that had got its worker could be left at the lowest priority

**State:** fixed, since what-ifs have [a lane of their own](../what-ifs-in-a-lane-of-their-own.md), and a waiting publishing run has full priority. What follows is the history before that.

**How it shows.** A publishing run that waits for a worker solves in the background process, as what-ifs do. If the run ahead of it ended during such a call, the call stayed there, while the foreground solver was idle.
On a saturated machine, a background solver may starve for 5 s, be replaced, and then take tens of seconds to load ([B23](b23-restarts-under-overload.md)).
That needed a pause of a second until [B54](b54-publishing-runs-behind-what-ifs.md), after which any pause would do.

**The cause.** The gateway saw that the worker was solving its owner's job, and did not ask in which process.

**The fix.** Once such a call has taken a second, the gateway recalls the worker, and gives it the same job for the foreground.

**The tests.** `TestARunThatGetsItsWorkerIsNotLeftInTheBackground` fails without the fix. `test_a_call_that_is_held_up_in_the_background_can_be_made_in_the_foreground` shows that a real worker needs no change for it.

**The cost.** That one call begins again, and the background solver is replaced unless it soon ends its own. Where the median call takes a second or more, the call is left to finish, since much work could be lost.
So is one that an earlier leader of the gateway gave out.

**A second reader** found no fault, by reading and in [the random mixes of B55](b55-long-call-dropped-again-and-again.md). The tests of both bugs fail without their fixes.

**What is left** breaks the rule of [the scheduling guide](../../docs/architecture.md#sharing-the-workers) that the foreground process solves for the run that has reserved the worker.
`TestARunWithLongCallsIsNotLeftInTheBackgroundForAMinute` is expected to fail: after a call of a second, the next is not recalled in a minute. It is recalled if the exception for long calls is taken out,
but then a long call that is nearly done would be lost too. The test has no worker, so it does not measure the delay.

## Tests that no longer exist

- `TestARunThatGetsItsWorkerIsNotLeftInTheBackground`, `TestARunWithLongCallsIsNotLeftInTheBackgroundForAMinute` and `test_a_call_that_is_held_up_in_the_background_can_be_made_in_the_foreground` were removed in 67c9328c, with [the what-ifs' own lane](../what-ifs-in-a-lane-of-their-own.md).
