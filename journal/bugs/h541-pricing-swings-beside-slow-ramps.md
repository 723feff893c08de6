# H541: pricing could still stall where shared limits meet slow ramps

**Found by** an independent test of [H535's fix](h535-a-limit-keeps-its-price.md).

**How it showed.** Of 21 feasible studies with flat costs, three were refused at 15 s. One of them had taken 47 rounds at 2311b5bf. Now its mismatch swung between 0.4 and 1.3 MW for 1,500 rounds.

**Cause.** Where ramps bind, a clearing is only a step toward the best flows and prices. It let the flows miss a limit by 1% of the largest flow, whatever that was worth. The stopping test counts the miss in money.
In that study two limits stayed 1.2 MW off, which was worth 1,230 against a tolerance of at most 494. Each failed test then halved the weights, by which a limit's price moves, so the miss stayed. The swings came later, from weights that had become far too soft.

In a rarer form no test was reached at all. The weights differed so much between ties and periods that no multiple of them made the clearing converge, and the flows jumped by 100 MW in each round.

H535's fix did not cause this. Without it that one study passes, but 19 of the first 86 studies below were refused, against 10 with it.

**Fix.** Once pricing has failed two tests, or has had two setbacks, it asks each clearing for an accuracy in money: a quarter of the test's tolerance. The clearing measures its own error in two parts, that of the limits and that of the ramps.
It adds one stiffness to all its weights, which it doubles while the first part is larger and halves otherwise. After at most forty passes it returns the best that it has seen. See `coupling/refine.go`.
The numbers are constants, since a checkpoint stores the settings, and one from before this fix would give zeros.

| Trial | Result on the studies used for tuning |
|---|---|
| Narrow the 1% after each test that the limits fail | The first study passed. In the second the ramps' prices became noise instead, and it still failed. |
| The same, without softening the weights | The same |
| Balance the two parts by scaling all weights | Both passed. The rarer form still failed. |
| Balance them with one weight for all ties and periods | The rarer form passed, but two others failed. |
| **Add one stiffness to the curves' own weights** | All passed. |

We then rehearsed unseen studies of three to five areas with flat costs, twelve periods, ramps of 2 to 100 MW and two to eight limits. Each had 200 rounds.

| Studies | Refused before | Refused now | Most rounds of the others, before | Now |
|---|---|---|---|---|
| 120 with HVDC ties | 13 | 0 | 122 | 40 |
| 40 with losses, at three money scales | 1 | 0 | 171 | 42 |
| 30 with reactances | 2 | 0 | 152 | 110 |

H535's four chains still pass.

**Cost.** Only a run with shared limits and a binding ramp pays, and only after those failures. With 60 areas, 192 periods and 120 limits, one clearing on two cores took 93 ms as before, 94 ms when it was already accurate, and 1.1 s with all forty passes. No whole run of that size was measured.

**Tests.** `test_pricing_ends_where_shared_limits_meet_slow_ramps` and `TestOneClearingHasTheAccuracyThatIsAskedOfItUnderFlatAndUnevenCurves`.
