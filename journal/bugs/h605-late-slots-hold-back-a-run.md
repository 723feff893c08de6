# H605: slots that cannot be met hold back other runs

**State:** [fixed since](../one-partys-trouble.md#slots-that-cannot-be-met). This is the record from before.

**Found by** `make faults-events` at fb60d12c, on four cores of a full machine. `make faults-day` ended in the same way on three. On six cores `faults-events` passed.

**How it showed.** A run by hand took 145 s, and was in round 18 after 45 of them. Meanwhile each slot of 4 s went ahead of it, and was refused at its deadline. No new run committed for two minutes.
`faults-storage` and `faults-copies` later failed so on three cores, with 865 of 882 and 38 of 38 slots refused. [H608](h608-long-calls-begin-again.md) traces the first, which had a second cause.

**Cause.** Workers go to the earliest deadlines. A slot that is met ends early and leaves the rest of its time. One that is not met keeps a worker to its end, when the next slot takes it.
So a row of late slots takes one worker from each area for good, and nothing comes of it. With two workers the other runs queue for the second, oldest first. With one they get only the slots' pauses.
The rules for hopeless runs do not apply. A slot ends long before 300 rounds, makes headway until then, and the next one is a new run.

In the simulator, with slots of 4 s that never end and a run by hand of 20 rounds and ten minutes, on three seeds:

| A call takes | One worker in each area | Two |
|---|---|---|
| 0.1 s | 91 to 127 s | 3 s |
| 0.5 s | Refused in round 2 | 11 s |

**Fix.** None. These were judged by reasoning, and none was built:

| Option | Why not |
|---|---|
| After a late slot, the next gives way for its first half | A slot is also late if an area was away. The first slot after that outage would lose half its time to a run by hand, and could be refused for it. A call longer than half a slot would gain little. |
| Refuse a slot as soon as it cannot be met | Nothing tells that. In `faults-storage` 17 slots committed among the late ones, and the method hurries near a deadline. |
| Rank a run that has waited long ahead of the slots | A hopeless run by hand would then make good slots late. |

Each trades the timetable's runs for those by hand. An operator can make that choice with longer slots, another worker or `tieline timetable --stop`.

**Test.** `TestARunCommitsBesideSlotsThatCannotBeMet` is expected to fail with one worker, and shows that the run commits with two.
