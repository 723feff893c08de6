# B632: a slow engine's end prices were unknown after an update

**Found by** an independent test of the connectors.

**How it showed.** After a new forecast, an engine without `prices` that took 3.2 s a call had 7 of its 8 end prices published as unknown, with most of the run's time left.

**Cause.** A run learns that an engine gives no prices from its first plan, so that plan's bids have no ladder and it shows few prices. A slow area was spared a call for its prices if any one of them was known.

**Fix.** It is spared only if all are known. Those that it has still guide its neighbours' proposals, and stay if the call shows fewer.

**What failed.** Treating it as an area with no prices at all left its neighbours at pricing's mean, 37.4 against its 77 in the test. A ladder in every first call was not tried: [large ones have cost runs](kw9-prices-without-duals.md), and engines with prices would pay for it too.

**Tests.** `TestASlowAreaIsCalledOnceForThePricesThatItsPlanLacks` and `TestASlowAreaKeepsItsPricesIfAnotherCallShowsFewer`.

**Cost.** One more call to such an area, if the deadline allows it. Prices still stay unknown if the engine chooses another commitment in that call.
