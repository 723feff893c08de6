# B397: absent areas lost their end prices

**Found by** a comparison of the promises with those of a60cfe41.

**How it showed.** An absent area's end prices were null in every open period, and so were those of a held area that had planned again. Their ties had no border price or congestion income.

**Cause.** [W209's fix](w209-prices-of-another-plan.md) withheld every price that might belong to another plan.

**Fix.** A worker now appraises each plan that it makes outside a run, and notes the prices in it as `x-end_prices`. A held area's gateway sends those
with its answer, and the version has them. An absent area has the prices that it last stated. If it has planned again since, that version's plan has its own,
which `check --prices` and `explain` use. Money rests on the published ones, since [W550](w550-an-absent-areas-report-mixes-prices.md).

The coordinator cannot do better: it sees the same silence whether or not the area has planned again, and a version never changes.

| Option for an absent area | Verdict |
|---|---|
| Always null | This bug. |
| Correct the version on the area's return | The certificate covers the prices, and readers would see one version in two forms. |
| Announce each new plan in the receipts | It misses every change after the cut, and tells the coordinator of each forecast. |
| **The prices last stated, and the new plan's beside it** | Chosen. |

It costs one more dispatch for each new plan, or up to two calls of an engine.

In the same way, a version that an area of a60cfe41 had passed over unread had lost its plan, which that format stored only once, with the nearest version of the
absence. The migration now records the last version of that format, and those are read as they were.

**Test.** `TestAFrozenEndHasThePricesThatItLastStated`, `test_frozen_figures.py`, `test_absence.py` and `TestAVersionThatWasPassedOverBeforeAnUpgradeKeepsItsPlan`.

**Still open.** `TestAnAbsentAreaIsNotPublishedWithThePricesOfAnOlderPlan` is expected to fail: the version's plan has a price of 90, and 30 is published.

**Why it has no fix.** Take two histories that agree until the cut. In one the area then loses its cheap unit, and in the other it does not. The coordinator gets the same messages in both, and so commits the same version.
The area's marginal cost is 90 in the first and 30 in the second, so any number is wrong in one of them. That leaves no number at all, which was this bug as first found, or a version that changes later, which the guarantees forbid.
