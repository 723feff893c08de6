# One party's trouble stays its own

## Slots that cannot be met

[H605](bugs/h605-late-slots-hold-back-a-run.md) had two causes. Each late slot took a worker in every area until the next opened, and a run that had
agreed held its version back for the slot, which was always open. In the simulator, a run by hand has 10 s of solving and two minutes, beside
slots of 4 s that never end, with one worker in each area:

| Rule | Calls of 0.1 s | 0.5 s | 5 s |
|---|---|---|---|
| Before | Refused | Refused | Refused |
| After a late slot, each gives way for its first half | 24 s | 23 s | Refused in round 1 |
| **After two late slots in a row, three of four give way wholly** | 19 s | 18 s | 28 s |

The half was tried first, since it keeps the promise that a slot has its second half. It is of no use once a call is longer than that.
The chosen rule costs the timetable at most three slots that could have been met, and only while a run by hand is open that has had under 300 rounds.
A slot that ends while an area is down resets the count, so the first slot after an outage keeps its place. A new leader counts from zero.

`make faults-copies` ran twice on three cores. At 50ae92e1 it shared them with compilers and tests, and **broke** *available* after 13 versions: four runs committed in
those two minutes, but three had been submitted before them, and the fourth was decided in the last two seconds. At 1ab988b3, with nothing else of ours on those cores, it kept every promise
over 35 versions and 101 faults, although 167 of 172 slots were refused. `faults-day` and `faults-events` were not run.

## An area that cannot serve

With a standing vote and `--allow-hold`, switching a gateway off let runs commit that it had refused while it was on. Now every such trouble takes
the way of a silent area, so the vote and `frozen.Covers` decide as before, and nothing new has to be safe.

| Trouble | How the coordinator learns of it | Absent after |
|---|---|---|
| A full store, unconfirmed files, or a panic in the gateway | Its decline | At once |
| Another protocol, of the gateway or its workers | The mismatch | At once |
| A store that cannot write | The gateway stops its receipts | 20 s after the first failure |

A decline for a slow disk was rejected: it would refuse runs without `--allow-hold` during an ordinary failover. Counting failed orders alone
does not work either, because an absent area gets no orders and would seem well again. So a failure starts a small write of the leader's own, repeated until it works.
The simulator fails every use of the store for this case. It was not tried on a disk that is really slow.

## Lists

`Ledger.Runs` parsed every run's flows and then stripped them. A summary is now written with each run, and the lists of runs, the overview, the list of versions
and the areas' inquiries read that. A list of 1,000 runs with 150 ties, 192 periods and 60 areas allocates 11 MB, on a store in memory.
On real processes with three replicas, twelve lists of 300 such runs at once had the open run refused and the leader restarted. Now all are answered, the run commits, and the leader has 498 MB of its own.

The list of versions still loads each version, but eight at a time and without keeping their flows. So do lists of archived runs.
An inquiry of an area that is far behind still loads up to 32 versions with their bases.

Every read of the store passes through `store.Read`, so that is where another party's people are charged for bytes, the archive's included. The charge is a debt that later calls
wait for: a call that waited after loading would hold its memory for longer. Gateways are not charged so, since their debt would also delay the calls that runs need.

## Whose memory it is

| Option | Verdict |
|---|---|
| Refuse a run only when it is blamed twice | Readers who try again blame it twice, and the leader still restarts. |
| Allow for a multiple of the bytes that callers have read | It needs a guessed factor, and misses other uses. |
| **Ask Go's heap profile** | Chosen. Before it acts, the watchdog collects and counts only what a loop or the method has allocated. |

The profile cannot tell two runs apart, so that still takes a restart with suspects. Callers that exhaust the machine's memory are not stopped by the watchdog at all.

## A stuck what-if

After 2 s a what-if's step gives up its turn in the leader, for up to three steps at once. That alone did not mend the test: the stuck what-if also
kept its seat at each worker. So it goes to the end of the agenda until its step ends. The watchdog still restarts the leader if it never does.
