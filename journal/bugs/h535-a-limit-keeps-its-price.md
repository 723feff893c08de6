# H535: pricing never ended, because a shared limit kept a price that it no longer earned

**Found by** `make chains`, in four of 200 fresh chains (81042, 81083, 81135, 81161).

**How it showed.** A feasible run was refused at its deadline after thousands of rounds, with a mismatch of 0.00 MW.

**Cause.** Where ramps bind, a limit's price moves by the weight times the distance from it. Flat costs make the weights very soft, so the clearing stiffened them tenfold, up to six times, while a limit was passed.
That overshot, once to 13,800 where the areas' prices were at most 1,000. Nothing hastened the way back, and the stopping test rightly counts a price on a limit that has room.

**Fix.** The clearing also stiffens while a limit with a price has much room, and it doubles the weights, up to twenty times.

| Trial | Of the four chains, passed |
|---|---|
| Drop such prices after every fourth failed test | Two. The next clearing overshot again. |
| Stiffen in both cases, tenfold | Three. The fourth swung between no price and 90,000. |
| The same, twofold | Four |

[The long checks](../the-long-checks.md) have the fresh chains since. A clearing can now take twenty more passes instead of six. That cost was not measured at size.

**Test.** `TestALimitThatARampKeepsFromBindingLosesItsPrice`.
