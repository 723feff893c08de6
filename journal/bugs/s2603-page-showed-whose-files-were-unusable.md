# S2603: The page told another operator that an area's files were unusable

**State:** fixed.

**Found by** an independent test of the pages.

**How it showed.** With another operator's login, the page said "The files of … are unusable".

**Cause.** As S2553.

**Fix.** See S2553. The test also saw a foreign tie's outage there. That stays: tie outages belong to the public grid.

**Test.** `TestOnlyAnAreaItselfIsToldThatItsFilesAreUnusable`. It was not tried again in a browser.

**Cost.** None.
