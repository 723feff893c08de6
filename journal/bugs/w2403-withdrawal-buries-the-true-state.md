# W2403: withdrawing a counted measurement buried the true one before it

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** A unit that had stopped at 07:00 was measured on by mistake, a run counted that, and it was
withdrawn. The unit went on running.

**Cause.** A withdrawal invented a later reading, of the state that the plan had then.

**Fix.** [One replay](../one-replay.md) starts from the latest measurement that stands.

**Test.** The random histories of `tests/past`.
