# W3080: prices beside a period without an exact dispatch were arbitrary

**Found by** comparing two methods for the joint dispatch on one schedule of `case20758_epigrids`. **State:** fixed.

**How it showed.** Of the prices that both published, 200 differed by over 5%, and by up to 35%. All lay within two periods of one whose multipliers climbed without end.
The other periods agreed within about 2%. No central dispatch of that grid could be solved, so it is not known which were wrong. Each passed the test for a steady price.

**Cause.** Units ramp for the period that cannot be served, so its neighbours' prices depend on how far its multipliers have climbed. They move in steps, and look steady between those.
A period with a shortfall took the prices of two on either side with it. One that was only seen to run away did not, although the manual said so.

**Fix.** Such a period counts as short, for as long as its flows miss by over 0.1 MW.

**Test.** `TestNoPriceIsStatedBesideAPeriodWhoseMultiplierRunsAway`.

**Cost.** That study has no prices in six of its twelve periods, where it lacked a tenth of them. It was one of six studies of public grids. The remedy is a schedule that leaves every period an exact dispatch.
