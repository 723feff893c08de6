# H204: a timetable of one day asks for a roll that no vote covers

**Found by** an independent test of the core on real processes.

**How it showed.** With an area absent, every slot in the day's last period was refused, so the new day had no schedule until it had begun.

**Cause.** Those slots roll to the last period's start, since the latest version must have the present. A vote covers only the roll to midnight.

**Still open.** No fix has been built. A vote would need a plan for each of the two rolls, since the gateway cannot derive a starting state.

**Tests.** `TestATimetableOfOneDayPlansTheNextBeforeItBeginsWithoutAnArea` is skipped while it shows.
