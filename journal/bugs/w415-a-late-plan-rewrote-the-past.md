# W415: a late plan rewrote hours that had passed

**Found by** an independent test of the core on real processes.

**How it showed.** A cut-off area had no worker for a while. The plan that it then made undid a discharge that had happened, and was continued.

**Cause.** It opened every period since the files had changed, however late it was made.

**Fix.** It opens only what is ahead when its job begins. If it has departed by the time it is stored, it is outdated at once, and the next attempt leaves twice as
long as that one took. Missed versions from the meantime are planned on the return, at one solve each.

**Test.** `TestAPlanThatIsMadeLateLeavesThePassedPeriodsAlone`.
