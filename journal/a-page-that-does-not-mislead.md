# A page that does not mislead

## The problem

A trial in Chromium at 8262d353, as a dispatcher and as an area's operator, found twelve ways in which a page showed
something untrue or hid something that mattered. Every figure came from the store, and none was miscalculated. What was
missing were rules about what a figure is shown *as*.

| Rule | What it replaced |
|---|---|
| The server's clock is the only clock. It comes with `GetHealth`, which both groups answer without a majority. | The control room took it from the overview, and an area's page used the browser's. |
| A chosen period is an instant. | An index, which a roll of six hours moved from Friday 18:00 to Saturday 00:00. |
| Every time has its day. | The day was left out if it was today, and from every span. |
| A version is compared with the present hour, outages and files on every poll. | Nothing: it was "in force" until the next one. |
| The page derives no price. | It made two ends out of the middle and the spread, and hid spreads under 3%. |
| A warning comes before the confirmation, and is worked out again while the dialog is open. | The coordinator's warnings, after submission. |
| Logged out means no data. | The data stayed until a replica had confirmed the log-out. |
| A checkpoint is small enough to be stored every few seconds. | Checkpoints that failed, and the progress with them. |

## Comparing a version with the present

| Option | Outcome |
|---|---|
| Compare the run's revision number with the present one | Rejected without a trial. It stays on after an outage is put back, misses a scenario's patch, and cannot say which tie. |
| Place the outages on the horizon in JavaScript | Rejected. It repeats the coordinator's rules, and misses a lowered limit. |
| `GetChanges`: the coordinator places today's grid on the version's horizon, and returns the ties that differ | Chosen. Limits are public, so it needs no rule of privacy. The page compares them with whatever flows its viewer may see. |

A gateway answers the same call from its own store. It compares the plan's sources with the files in force, and lists the
publishing runs that ended after the last version. No message across the border was added. The cost of that is that an
area's page has no reason for a refusal, misses a run that never reached it, and learns of a tie's outage only with the
next version. [A later change](news-for-an-areas-page.md) put that right.

A run counts as refused if it was submitted after every recent version's run. Comparing with the latest version's run alone
would be wrong: a quick run that overtook a slow one was submitted later, is over, and did commit.

Each open page makes one more call every 5 s, or 3 s at a gateway, where it parses the area's file. That was not timed.
The first notices were solid red bars like a refusal's. Three of them filled the top of the screen and cannot be
acknowledged, so only their word is now in full colour.

## Logging out

A live plan after a log-out and Back looks like the work of the back/forward cache, but needs none. The two pages
have different origins, so each has its own `sessionStorage`, and logging out of one cannot reach the other's login. So a
tab now forgets a login when it leaves the page, and keeps it only through a reload within 30 s. The page also blanks itself
on `pagehide`, so that a cached copy holds nothing. Ending the forgotten login at the server was rejected, because the same
link may be open on a wall display. The cost is that somebody who leaves the page must open the link again.

## A large run that seemed to stand still

A run of 40 areas and 192 periods showed one round for six minutes. Progress was stored only with a checkpoint. Those are
written at 1 MiB a second at most, and fail beyond the store's 16 MiB, which a run of that size can pass. A slow area
alone does not cause it, since each answer leads to a checkpoint.

In the simulator, with checkpoints of 32 MiB, clients still saw round 1 three seconds after round 20 had been ordered.
Our first design (8cdfef68) gave progress a key of its own, written when it was 2 s behind. **It lost:** `make faults-copies` saw a what-if go from
round 12 back to 11 after a failover, since clients had seen progress that no checkpoint had. The API promises that `round` never falls.

The real cause was the checkpoints' size, and [they now stay under 4 MB](small-checkpoints.md). So the key is deleted, and clients again see only
what a checkpoint has. In the simulator, with checkpoints of 4 MiB, that is at most 5 s old for a publishing run. **For a what-if it is 33 s, where the first design had 11.**
A run whose checkpoints are rejected twice in a row says so instead of showing progress. One whose writes time out shows only in the metric.
A second reader also found, by reading, that a cancellation can record a round that is one checkpoint behind. That is older, and is not fixed.
The 40-area run itself was not repeated.

## The tests

With the old page's files on the new daemon, 31 of the 32 browser tests of times, changes, logging out, prices and progress
failed. The one that passed had been moved from an older file. That run had a patience of 4 s, and three tests of prices
failed by that alone, so it proves nothing about them. Chromium cannot be made to cache a page, so one test goes back with
the cache on, and another sends the cache's events itself.

## A second reader

A cluster of four areas was watched in Chromium as a dispatcher, as an operator, and on an area's own page. Under a timetable with slots of a minute
and of 15 s, five healthy versions raised no alarm. These were shown rightly: a stopped neighbour under the timetable, outages of a unit and a tie, a held area,
a roll of six hours, outages by period in a file without `start`, a horizon that had not begun, a fast clock, a tab paused for 22 s, names with markup, and Back
after a log-out. Four things misled, and now have tests:

| What happened | What the page said | What it says now |
|---|---|---|
| A restore lost a tie's outage | The version was out of date, "the next run takes it into account", and the files need only be confirmed. After that advice, the next version was planned without the outage. | The backup differs from the version, and outages must be entered again. |
| A run was refused for the area's own file | The area's page pointed to the control room, which says only that the files are unusable. | The gateway's own text. |
| A version was committed while a what-if ran | Nothing about the what-if's replanned hours, since the version was the later run. | A what-if always counts as the later. |
| One of three parallel ties went out | "232, now out", for the whole border | "1 of 3 now out" |

An area's page stays green while a restored coordinator refuses runs, because none reaches the gateway. The run of 40 areas was not repeated, and in two tries
the later of two overlapping runs did not overtake the earlier. The tests that the change moved or replaced are as strict as they were.
