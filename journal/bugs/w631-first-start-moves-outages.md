# W631: a file's first `start` moves the outages that it takes over (open)

**Found by** an independent test of the connectors.

**How it shows.** In a study with a start, a file without one states `{"from": 10}` for a unit, which after a roll is out all day. A new file with that day's `start` and no `outages` has it run in periods 0 to 9. An outage with an end moves too, unless the start is at midnight UTC.

**Cause.** An outage by period keeps its hours through `counted_from`, which it gets only if the old file had a start. Otherwise it is counted from the new one.

**Workaround.** State the outages again, by time, in the first file that has a `start`. On a cluster that kept the unit out.

**Attempts.**

1. Every such outage got `"counted_from": "midnight"`, and was placed as in a file without a start. That caused [W645](w645-midnight-moves-an-outage.md), and was undone.
2. Only stated outages without an end got that value. The scripts of both bugs passed, but two cases that are right without it went wrong on a cluster:

   | Case | Out from period, without the fix | With it |
   |---|---|---|
   | A study without times states `{"from": 10}`. Its grid and the file get a start at 06:00 UTC. | 10 | 4 |
   | A study of 48 hours states `{"from": 30}`. The file gets that day's start, and the horizon rolls by 24 hours. | 6 | 0 |

**Not tried.** The two files do not say whether the runs had times, or whether the outage has begun. The gateway could take both from the latest version, and give the outage a real date. It would have to tell the outages that a client has carried over from those that the new file states, which look alike today.

**Test.** `test_an_outage_that_has_begun_outlasts_its_files_first_start`, expected to fail.
