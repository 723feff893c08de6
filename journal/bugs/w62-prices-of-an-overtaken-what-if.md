# W62: An overtaken what-if had the kept flows of one version and the prices of another

**State:** fixed.

**How it showed.** An independent tester of the core found it, without any fault. A version committed while an intraday what-if was under way. The what-if's kept periods had the flows and plans of its base version, and the prices of the new one.

**Cause.** A proposal took its kept prices, its physical flows and a held area's prices from the latest version. That is right for a publishing run, which follows the version that overtakes it. A what-if does not.

**Fix.** A what-if takes them from the version on which it negotiated.

**Test.** `TestAnOvertakenWhatIfKeepsThePricesOfTheVersionWhoseFlowsItKeeps`, which failed before the fix, with and without a held area.

**Cost.** None.

**A second reader** reran the finder's script on the fix, and it passed. Nothing else was tried.

**Another reader** also killed the coordinator's leader, in a group of three, between the overtaking version and the what-if's end. The what-if still had its own version's prices. That was one run, without a held area.
