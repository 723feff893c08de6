# KH20: an area that carries loop flows can be neither held nor absent (open)

**Found by** a review of [the recorded limits](../limits-without-a-fix.md).

**How it showed.** Runs are refused without it.

**Cause.** The flows of ties in a loop depend on each other, so its own cannot be frozen alone.

**Fix.** None has been tried. All ties of its loops could be frozen. That alone would be unsafe: the flows through the area's own lines also depend on where its neighbours generate,
so each of them would have to keep its market flows too, which no order can ask for today.

**Test.** `TestRunsGoOnWithoutAnAreaThatCarriesLoopFlows` is expected to fail.
