# H466: an area that returns without a worker cannot be held for a while (open)

**Found by** an independent test of [the fixes to frozen plans](../frozen-plans.md).

**How it showed.** A missed version needed a plan for earlier periods. Runs with `--allow-hold` were refused until a worker was back.

**Cause.** Since [W370's fix](w370-reopened-periods.md) that version needs a worker, and later ones keep its past.

**Fix.** None is built. It waits until a worker is back, and three minutes run only with one. To give up sooner would publish a plan for older files, which is worse than the refusal.
Nor can the later versions get their plans first: the held version keeps the periods that the awaited plan publishes.

**Test.** `TestAnAreaWithoutAWorkerIsHeldWhileAnEarlierVersionAwaitsItsPlan` is expected to fail.
