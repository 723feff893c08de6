# W5: a run that kept its flows published the old price

**State:** fixed.

**How it showed.** With ends at 10 and 500, an intraday run published 29.5, and exports and gains followed it.

**Cause.** The published price was the one that proved the bound. On a full tie any price between those of its ends does that, so
the inherited one passed. Even a run that priced again published a damped price there, since its test passes at once.

**Fix.** `prices.go` works out the published prices apart from the proof. On a full tie, and on any tie of a run that ends on inherited
prices, they are the mean of what the two ends last quoted on today's data. A slow area with a full tie now answers a round of pricing
with its old plan. If it is only asked to confirm, the marginal costs of that plan count on its full ties.
An engine's price is taken before it is tempered.

**Tests.** `TestAFullTieIsPublishedAtTodaysPrices`, with and without a slow area and a fallen plan, and `TestAnEnginesPriceOnAFullTieIsNotTempered`.

**Cost.** The `keep` call of a slow area with a full tie solves its relaxation too. Prices can change a little between two versions of the same data.
An operator's own solver that returns no prices is known only to the width of its bid steps.

**A second reader** rehearsed 35 intraday runs, in which either end's price rose or fell, on a full tie and on a free one, with either area slow or an engine. Every published price was right.
An operator's own solver was not tried.
