# B620: a PyPSA lake that was out raised an OUTAGE that no run cleared

**State:** fixed.

**Found by** an independent test of the connectors and the pages.

**How it showed.** A lake and its turbine were out, and the lake took its river, as the manual says. The page said that the version still ran it, for the whole outage.

**Cause.** The page took any flow into a PyPSA store for use.

**Fix.** The page cannot tell a river from charging, but a plan that allowed for an outage takes only the river in it. So `GetChanges` also lists the outages that the version's run had, and a store's intake in those is no use.
To excuse all intake would hide a tripped battery that is planned to charge. To excuse it only while the files are unchanged would bring the alarm back with each forecast.

**Cost.** While its files have changed, a gateway reads the version's file too for each `GetChanges`. The time was not measured.

**Test.** `test_a_lake_may_take_its_river_in_an_outage_that_its_plan_allows_for` failed first.
