# L2409: an outage discarded the plan that was adopted for it

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** A cut-off area recorded a trip in its tail, and adopted a plan in which its lake made up for that. On
its return the lake, 70% full, opened at 100%.

**Cause.** A tail ended at the first outage of anything that it used, and its own openings were dropped when it was
joined to the plan before.

**Fix.** An adopted tail is an ordinary plan, with its openings. An outage in it corrects the unit or store that was
out, as in any kept period.

**Test.** The random histories of `tests/past`, and `test_an_outage_of_another_unit_does_not_end_the_tail`.

**Cost.** A battery that was to charge from a unit that was out is now taken to have charged, until it is measured. That
was already so in published periods.
