# The present, and what a gateway keeps of the past

## The problem

Nine bugs came from guessing what "now" is. The client and the gateway each compared their own clock with the last
horizon that they knew. A horizon that had ended passed for a study of past days, and one that had not begun for a study
of later days. But a live study has both: it lapses, is rolled early, and rolls without a cut-off area.

The worker also stopped remembering what it had counted, so the gateway's record became the only one.

## The present

A study is *live*, for good, once a version was decided before its horizon's end and at most a week before its start.
The present is then the gateway's clock. Otherwise it is the latest first open period. `GetArea` tells the client.

| Option | Why not |
|---|---|
| Judge by the latest version alone | A mistaken roll by a month would move the present there, and `--over` would end booked maintenance. |
| Write the flag with each installed version | It needs a migration, and puts a rule of the files into the commit protocol. |
| A setting in the grid | Every study would have to be told, and the default would be wrong for some. |

So the gateway judges its installed version whenever it is asked, and stores the flag as the next run joins, which is
before any other version can hide it. Ties correct no state, so their outages still go by the client's clock.

## A dropped outage

Whoever drops an outage from the file ends it at the present: a command, a patch, a new day's file or a program. The
gateway keeps the elapsed part among the recorded outages, marked `x-ended`. Keeping it in the record
of events was considered. In the file, workers, `check` and the plans' notes read it with no new code, and a client can
see it and take it back. Only a study without times needs the record, since its file's periods recur every day.

A new outage with the same beginning, or for some of the same hours, is a correction. A first draft stopped there, and
would have lost yesterday's hours to each day's file that repeats an outage from its own period 0. So a file corrects
nothing before its own start.

Listings leave ended outages out, so a program that ends one still sees it gone. A line has no state, and keeps none.

## Measurements

A record of all that may count would have 150,000 entries for 800 units that are measured every quarter-hour, in each
load and each run's copy. Nearly all of them are superseded by the present, so an area keeps the newest 2,000 of those.

The first design dropped by age, and what a later measurement hid at its own period. An independent test broke both
within the hour. After a gap or a mistaken roll, the horizon in force says nothing of where a run will replay from
(L2905, L2906). And a measurement that is stated again can be withdrawn, which uncovers the one behind it (L2902). So
counts bound the record, and age only decides what may go.

A repeated measurement used to move to the end of the list, so that a withdrawal took both. It is now a new statement,
unless it repeats the last that stands. That exception is the way to withdraw two mistakes in turn.

## Cost

An area of 800 units and 24 hourly periods had all its units measured 41 times, a quarter of an hour apart. A run's copy
of its file grew from 513 kB to 767 kB, and then stayed so. `LoadArea` took 0.16 to 0.18 s throughout. `revise` took 1.2
and 1.7 s at first, and 1.7 to 1.8 s at the end. A run took 0.50 and 0.85 s at first, and 0.74 to 1.01 s at the end. The
four cores were shared, so these figures cannot tell a difference of a tenth.
