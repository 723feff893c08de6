# H10: feasible studies priced until their deadline

**State:** fixed for the six known studies. `case3022_goc` now ends its pricing, but [is still refused](h19-random-studies-that-are-refused.md).

**How it showed.** A start-up lag above the minimum down time, four studies with ties of 1e9 MW, and one in which free units set every price were all refused.

**Cause.** In four of them the prices were right, but a lower bound stayed loose: it is proved with cheaper starts than the relaxation may use, or a tiny error in
price is multiplied by 1e9 MW. In one, five bid steps had to span 1e9 MW. In the last, a quote of 1e-14 became the scale of money.

**Fix.** After four failed tests, the classical test on the primal and dual residuals may pass instead (`onlyTheBoundIsLoose`). It compares each area's own marginal costs with the prices
that it was sent, so stiff weights cannot satisfy it. The bound stays true, and is reported as wide. Such a run never keeps the last version's flows, and hands on no gap for the next to be held to.
Bid steps span at most 20,000 MW before a last, deterrent one. A quote below 1e-9 is no price.

**Tests.** `test_a_start_up_lag_above_the_minimum_down_time_only_widens_the_bound`, `TestFlowsAreNotKeptOnALooseBound`,
`test_engines_agree_across_a_tie_without_a_limit` and `TestRoundingNoiseIsNotTakenForThePrice`.

**Cost.** The loose bounds themselves are not mended. Those studies take 50 to 200 rounds, and their gap bounds can exceed their cost.

**A second reader** rehearsed 14 variants of the start-up lag, with dearer starts, a scarce hour, a slow area and a tie of 1e9 MW. All committed within 0.09% of the optimum, with true bounds.
Only one of them failed its test often enough to reach the fallback.
