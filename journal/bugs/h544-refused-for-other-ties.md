# H544: a run around an absent area was refused for "other ties"

**State:** closed. The judge was wrong, and the product is unchanged.

**Found by** `make chains`, in seed 82142 at 5a5e777c.

**How it showed.** A run from period 0 could not go on without an area. It said that the area's plan was confirmed for other ties. The judge did not expect that reason.

**Cause.** The area's only tie had been removed, and a run from period 5 had kept its flows of 25 and 50 MW in periods 2 and 3. The refused run opened those periods again.
The tie could carry nothing then, and the absent area had confirmed no plan without it. So the second guarantee requires the refusal, and its reason is true.
The judge leaves removed ties out of its problem. It therefore froze no flow at all, and took the run for feasible.

**Fix.** The judge accepts that reason if a removed tie of the area has a flow in an open period, and only then.
It now also requires a frozen area's flows to stay on removed ties. Before, it would have passed a version that dropped them.

**Test.** `test_no_run_opens_periods_in_which_an_absent_area_used_a_removed_tie`.
