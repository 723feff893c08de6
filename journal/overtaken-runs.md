# Overtaken runs and revised files

## The problem

A run kept the files that it started with. That is right for one run, and wrong for two. Start a slow run, record a unit's
outage, and let a more urgent run commit with the unit off. The slow run then committed the *next* version, with the unit on.
On a local cluster of three areas with a solve floor of 0.3 s, eb95a54 gave the broken unit 286 MW in that way.

The simulator had revised files under overlapping runs all along, but no promise said that the order mattered. With the
new one, *no version rests on older files than the version before it*, the unchanged schedules failed at seed 50.

## The options

Only the last was built. The others were judged by reasoning.

| | For | Against |
|---|---|---|
| Start a run again whenever a file is revised | Every version has the newest files. | A forecast every few seconds would starve every run. |
| Send revision numbers to the coordinator, and compare them | Simple to state. | They are the area's own affair. |
| Refuse the overtaken run | Simplest. | A schedule exists, so that is a miss. |
| Always negotiate again when overtaken | Nothing new crosses the border. | Overlapping day-ahead runs, which need only prepare again, would each negotiate once for every run before them. |
| **Negotiate again when overtaken, if the files have changed** | Costs nothing unless both happen. | One new vote, which says that something was revised. |

## How it works

The rule needs no revision numbers at all. If a run's files were in force at some moment *after* version N committed, they cannot be
older than version N's. So:

- A gateway copies the files once for each base version that a run negotiates on. The order for that base is sent only after the base has committed.
- If a plan from an earlier base is to be prepared, the gateway compares that copy with the files in force, byte for byte.
- The coordinator reads the grid again for each new base, and stores it before it gives another order. Workers cache their inputs by run
  and base, so a new leader must not choose another grid for the same base.

The comparison is a little stricter than the rule: a revision that came after the overtaking version also sends the run back. It then gets newer files, which does no harm.

## Starvation

Revisions alone never disturb a run. Revisions together with a stream of quicker runs can send it back every time. Intraday runs had that fault already,
since any new version sends them back: in the simulator a 10 s intraday run was refused after 300 s beside a stream of quick ones.

So later runs now wait, before they prepare, for a run that has had to start again and has been overtaken twice. Three limits keep
that from harming an urgent run. A run waits for half of its time at most, which leaves it enough to negotiate again. A slot's run never waits.
Nobody waits for a negotiation that has passed 300 rounds. The simulated 10 s run now commits within 30 s, for each kind of file.

**A wrong guess:** that the waiting was enough. A quick run that was already preparing as the slow one started again overtook it once more, and
the slow one learnt of that only after a whole wasted negotiation (31 s in the story). A negotiation that is overtaken in its first round now starts again at once.

## Measured

One trial each, on a busy machine: three areas of 15 to 25 units, 12 periods, three replicas, one worker an area, a solve floor of 0.3 s.

| | eb95a54 | Now |
|---|---|---|
| The broken unit in the overtaken run's version | 286 MW | 0 MW |
| That run's time | 16.8 s | 29.4 s |
| A run under 13 revisions, and no other run | 10.0 s | 10.6 s |
| A run under about 100 revisions and a stream of more urgent runs | 86 s, on stale files | 95 s |
| The slowest of those urgent runs | 9 s | 35 s, the one that waited |

Most of the 86 s and 95 s is the single worker serving earlier deadlines first.

## Urgent runs that cannot wait

`make faults-slow` showed that the waiting was not enough. Its hurried dispatcher's runs have deadlines of up to 4 s, and one of them commits about every 17 s.
An intraday run needed 50 to 100 rounds of 0.4 s, so it seldom fitted between two. At f168e35 one was sent back 43 times and took 520 s, while later runs waited behind it.

| Option | Verdict |
|---|---|
| Urgent runs wait to the end of their time | No. A slow run must not make an urgent one miss its deadline. |
| Go on if the overtaking version has the same past | It would seldom apply. In one record, about two in three of the overtaking runs had changed the flows of the first periods. |
| Carry the negotiation over to the new past | Not tried. The units that it has fixed may contradict that past. |
| **The overtaken run inherits the deadline of the run that overtook it** | Chosen. |

The record showed why that could work. The urgent runs solved the same problem in 10 to 20 rounds, since the method spares a slow area's calls when time is short.
The overtaken run did not, because it had ten minutes. This is priority inheritance, with time as the priority. It applies from the second time that a run is sent back, since a
hurried schedule may be dearer. We did not measure by how much. If the inherited deadline passes, the run starts again in its own time, so the method's clock never jumps.

| `make faults-slow`, seed 1 | f168e35 | 1211284 |
|---|---|---|
| The slowest intraday run | 520 s, sent back 43 times | 67 s, sent back 7 times |
| The longest wait for a new run to commit | 62 s | 42 s |
| Versions | 77 | 119 |

The commits between the two also changed how long a run improves its agreement, so not all of the gain need be due to this rule.

## What is left

- In a study without times, a day-ahead run learns that an *area's* files were revised only when it prepares. It may have negotiated in vain
  since it was overtaken. Telling it sooner would need another message.
- A run that takes longer than the others can wait even when it hurries, or than a slot of the timetable, can still be sent back until its deadline.
