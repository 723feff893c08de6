# W470: `check` named an outage of an idle tie to a held area

**Found by** an independent test of the fix of [KW15](kw15-check-and-outages.md).

**How it showed.** No outage had been recorded, but `check --json` listed the tie under `outages`. Its verdict was right.

**Cause.** A held area's ties are pinned to their flows in the brief, so an idle one looked closed.

**Fix.** A plan notes no tie with a held or absent end. `check` names a unit only if one of its noted outages touches the horizon.

**Test.** `test_an_idle_tie_to_a_held_area_is_not_noted_as_out` and `test_check_names_no_unit_whose_outage_is_after_the_horizon`.
