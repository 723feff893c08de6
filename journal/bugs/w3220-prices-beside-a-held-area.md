# W3220: prices beside a held area overlook a constraint that its frozen flows make

**Found by** an independent test of meshed grids. **State:** open. Commit cf1a10e0 has it too.

**How it showed.** IEEE 118 was cut into six areas with contingencies, and one was held. `check --prices` rejected 41 of 279 stated
prices in one update, and 2 of 99 in another. One was 37.7 where a MW cost about 150. Unlike in
[W2511](w2511-prices-without-an-exact-dispatch.md), an exact dispatch existed in every period.

**Cause.** The frozen flows fix the angles between the far ends of the held area's ties. Where the other areas' units move those
angles only a little, a dispatch can be tens of MW from obeying the loop law while the ties miss it by some kW. The joint dispatch
judges that miss in MW on the ties, so it takes the period for settled long before that constraint's multiplier has grown. In the test,
20 MW more on a short line make 6 kW round the loop, and the price is 10 where it should be 50. With a line ten times as long it is right.

**Tried.** The runs on IEEE 118 stood at misses of 0.4 to 2.5 kW for hundreds of rounds. A tolerance of 3 kW
withheld no further price in the one run that tried it, whose prices were right. No tolerance in MW looks safe, since a shorter line passes any.

**Fix.** None. The schedule itself uses the loop law's tolerance, and is cheaper than the exact dispatch, so these prices describe it
better than the check's do. Either the definition and the check give the frozen loops some room, or such a run states no prices.

**Test.** `tests/cluster/test_held_meshed_prices.py`.
