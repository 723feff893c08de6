# KH24: a built-in solver in an endless loop keeps its worker (open)

**Found by** a review of [the recorded limits](limits-without-a-fix.md).

**How it showed.** By reading, it keeps the worker until the run ends.

**Cause.** It uses the processor, so it looks like a slow one.

**Fix.** None has been tried. The solver could report its progress.

**Test.** None. The built-in solver has no limit on a call, so a few seconds of a planted loop could not be told from a slow call, which must be left to finish.
