# W1720: a search beside a slow engine stopped on a swollen tolerance

**Found by** the differential check, on seed 830626. **State:** fixed.

**How it showed.** An update was 0.43% of the value traded dearer than a first run.

**Cause.** Beside a slow area the proof begins before pricing has ended, and took the value traded at those prices. That was 266,000, against 11,800 in the result.

**Fix.** It is taken again from the root's mixture and best multipliers, and from pricing when that ends. At first the root also revalued an equilibrium whose prices had converged, and seed 7701 then ended 67% dear.

**Test.** Seed 830626 in `test_an_update_is_no_dearer_than_a_first_run`.
