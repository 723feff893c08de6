# W2414: a tie's outage without a date recurred every day

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** A tie was booked out by period before the study had a start. It was then closed in those hours of
every day, and no command could name it.

**Cause.** The coordinator counted such an outage from each horizon's midnight.

**Fix.** It gets its times once: as the grid gets a start, as a publishing run gives one, or in the migration.

**Test.** `TestATiesOutageWithoutADateKeepsItsHours`, `TestATiesOutageIsDatedOnceByTheFirstStart` and
`TestATiesUndatedOutageGetsTheDateOfTheFirstStart`.

**Cost.** A first start that is mistaken or refused dates it too. The dispatcher can then end it, and record it again.
