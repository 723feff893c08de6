# W421: kept periods were judged by today's shared limits

**Found by** an independent test of the clients' reports.

**How it showed.** A limit was lowered from 100 to 20 MW, and a run planned from period 10. `explain` said that a limit of 20 bound the flow of 60 MW in period 3.

**Cause.** A version recorded today's limits over its whole horizon, beside the kept flows and shadow prices.

**Fix.** `withKeptLimits` joins the earlier version's limits and weights to the run's, in the grid that the version records. So `explain` and both pages are right without a rule of their own. Versions that are already stored stay as they are, and so does one that would otherwise be too large to store.

**Test.** `TestKeptPeriodsHaveTheLimitsUnderWhichTheyWerePlanned`.

**Cost.** In `GetDetail`, a limit is infinite in the periods before it was added and after it was removed.
