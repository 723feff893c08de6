# S13: what a residual reveals, and one area's word after a restore

**State:** open. The first part has no fix within the fifth promise. The second has one, which was not built.

**(a) At multipliers of zero, a residual is most of an area's cost.** We considered having the gateway withhold a residual at multipliers far from the area's last ones, or above
some share of its cost. That would hide nothing. A multiplier is the slope of the area's cost, and the promise lets multipliers and tie values leave, so a coordinator gets the same
number by adding them up along a path of exports. `test_multipliers_alone_give_away_as_much_as_such_a_residual` does so in six calls. A cap would also leave hard runs without a
`gap_bound`, and its threshold would itself tell the cost. Only [accepted ties](acceptance.md) limit how much of the curve can be reached.
`test_a_residual_does_not_give_away_the_cost` is expected to fail.

**(b) After a restore, one dishonest area can have a refused run committed.** It needs plans that every area had prepared and validated, and a coordinator that was lost before any honest
area heard of the refusal. The honest areas then remember exactly what they would if the run had committed and only that one area had been told. Asking for two witnesses would void a version that one honest
area has served, which is lost data. So the decision must prove itself: the coordinator would sign it, gateways would store the signature, and a restored coordinator would need its
earlier keys. [That was weighed before](border-testing.md#1-one-area-could-rewrite-history-after-a-restore), and has not been tried. `TestOneAreaCannotHaveARefusedRunCommitted` shows the bug, and is expected to fail.
