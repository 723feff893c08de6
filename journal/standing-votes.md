# Standing votes

**The problem.** No version committed without every area's vote. So one area whose gateways were cut off had every run refused, and only at
its deadline. Holding did not help, since a held area's gateway still votes. With 60 areas this is the commonest failure.

**The decision.** An area may let its vote stand for the next 96 versions that leave its flows alone. It is opt-in, because such an area can no longer
name the latest version while it is cut off. [standing-plans.md](standing-plans.md) has the area's solver's part.

## Why each rule is there

An exhaustive search of a model with three areas found no violation in 56 million states, and a counter-example to each of 18 simpler designs.
The model left out replication, replanning, shared limits and archives. `internal/testonly/sim/absence_stories_test.go` plays each counter-example against the real code.

| Simplification | What goes wrong | The rule instead |
|---|---|---|
| Answer alone; revoke locally | A cut-off area calls an old version the latest. | With a listed vote it must ask, even if it has revoked that vote. |
| Substitute the vote for a missing one | Flows commit that the area never confirmed. | The run negotiates again with its ties frozen. |
| An island plan too | The area cannot tell which plan is in force. | One set of flows. |
| Volatile; replace on vote | The area has no plan for a version. | The plans are stored with the vote, and replace the old ones only at the install. |
| Own tail; fresh tail; roll uncovered | Absent neighbours disagree, or new periods are unconfirmed. | The coordinator chooses the tail, and it is frozen too. |
| Zero the dead tie; ignore limits | Unconfirmed flows, or flows on a tie that is out. | The run is refused. |
| Check at the start | A revoked vote commits. | The deciding write compares the revocations. |
| Revoke the current vote | A vote that awaits its decision outlives the trip. | A revocation reaches one version further while a run is open. |
| Restore without the absent area | It follows other flows than its neighbours. | The restore waits for it. |
| A restore keeps the votes | The backup lacks a revocation. | It ends them all. |
| No carry-over | A tie between two absent areas is lost. | It is copied from the version before. |
| Today's doubt; skip one number | A number is used twice. | Every number that the intact areas' votes allow is given up. |

Three rules are tighter than the model's, and rest on argument and the simulator alone:

- **A revocation covers the next version only if an open run could have a vote on the old files.** Otherwise the first run after every trip would leave the area without a vote.
- **If every member is intact, a restore gives up one number at most.** Some member of the base version must vote in person, and would still have that plan. The model gives up 97 whenever all have prepared.
- **An area whose vote has expired answers alone again.**

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is the tail confirmed? | Before the vote, as one more job that the gateway gives. The method knows nothing of it. | After the commit. That takes it off the critical path, but an area that is cut off just after a run could not cross the roll. Not built. |
| Which rolls does a vote cover? | The one to the next midnight. | Any shift. The gateway would have to splice plans and derive initial states, and it never reads a model. |
| Holding and absence | One path freezes the ties and negotiates again. They differ in who answers whether the plan stands. | Dropping the held area's vote. An area that has not opted in could then no longer be held. |
| An uncovered absence | A run by hand is refused after 15 s if the area has opted in. Any other run says why it is stuck, and waits. | Always refusing. A slot has nobody to submit it again, and the area may return. |
| A new leader | It listens 2 s for an area that the latest version lacks. Silence is counted in its own ticks. | 15 s after every failover. By the wall clock, a leader that was paused takes everybody for absent. |
| Replanning | In the workers' lanes for what-ifs, 2 s after a change, or up to 30 s if a run is under way. [Ahead of the publishing runs](bugs/h509-what-if-blocks-a-missed-plan.md) if a missed version awaits it. | As a publishing job. The run that usually follows would have to stop it, and restart the solver. |

## Measurements

Each figure is from one run on three cores.

**The tail's flows.** The study had 60 areas of 100 units, 150 ties, 120 shared limits and 192 quarter-hours, on seed 1.

| Tail | Areas that could not meet it | A run with nothing new: its rounds, then its votes |
|---|---|---|
| The same hours of the day before | 2, both in the tail's first period | 12 s, then 34 s |
| The same, easing from the last flow over six hours | 0 | 23 s on a busier machine, then 0.6 s |

A plan ends with only the units on that its last period needs, so it cannot follow a step. A search that fails took up to 30 s, and was repeated in every run.
It is now not repeated on the same plan, files and flows. The easing was not tried on another seed at this size. With 12 full areas, all met their
tails on three studies, and on a scarce day one did not: the day before's flows do not serve a tighter day. Such a vote covers its own horizon only.

A cold tail is dear. In that study the first run took 85 s for its rounds and 103 s for its tails. That is paid once a day.

My first guess was that fitting the tail to the shared limits was slow. It is under 1% of the coordinator's time. The coordinator did use most of a core
while it waited for votes, because it put the agreement together again on every tick. It now keeps it.

**The warm start.** A version with frozen areas used to hand on the last prices in which all had taken part. It now hands on its own, if the run was warm.
The table has rounds, with three of 12 full areas absent.

| Study | Runs with nothing new, before | After | The run on their return, before | After |
|---|---|---|---|---|
| Seed 6 | 12, 11, 12, 12 | 4, 4, 4, 4 | 23 | 18 |
| Seed 4, solar | 4, 4, with a bound of 301,000 | 4, 4, with 146,000 | 21 | 20 |

**Returning.** `BenchmarkReturnAfter96Versions` has three replicas a group, 150 ties, 192 periods and a warm start of 4 MB. From the start of the
gateways to the commit of the next run took 1.8 and 1.6 s. It has no archive, which only the simulator covers.

## What the simulator found

Its random schedules check at each commit that an absent area has a confirmed plan for those flows on its disk, that the vote is in date and
unrevoked, and that the flows fit. They catch six planted bugs. They first missed a restore that skips only one number, and now have a case in which
the only witness of some versions is lost. They found no broken promise in the protocol, and one panic in the method, where a cold run started over after its quotes.

## A second reader

A reader who had written none of this tried it on real processes, with three or four areas of up to 40 units. A thread kept asking every gateway for the
latest version. Versions of pglib-uc areas went to a checker that shares no code with Tieline, and rolled ones were first joined into one long horizon.

**What held.** No read of about 4,000 was stale, and no absent area's flow moved.

| Attempt | Result |
|---|---|
| Nine rounds with three replicas: two or three gateways killed or paused during overlapping runs, with revocations and returns at about 15 s | 46 valid versions, none on a revoked vote. When a replica of the coordinator was killed too, one absence took 31 s to declare. |
| Two absent neighbours and a held area across a roll, with stores, losses and shared limits. A timetable across one. | Valid over 96 and 72 joined hours. |
| Eight more rolls, four with neighbours that had not opted in | All committed. A ninth, with a horizon of one day and nine units an area, was refused: the neighbour could not meet the tail's first period. |
| Expiry, and a return after 96 mostly archived versions | The 97th was refused. The area had voted again after 1.3 s. |
| Restores of the coordinator, of an absent area, and of the coordinator with a present area | No version was lost. The last gave up 93 numbers. |
| Five revisions that raced a vote, each followed by an absence | Each version had a plan for the new file. |
| `frozen_gap_bound` against `tieline central` with those ties fixed, without improving | True gaps of 26 to 52, under bounds of 3,810 to 5,090. |

**What broke, and is fixed.**

- `tieline outage` failed in an area that was cut off, unless it was given a date. It asked for the latest version.
- An LP or MPS model with data for the tail never confirmed one. Its later variables are series of their own until a roll reaches them.
- A private plan rewrote the periods before the change: always for PyPSA and LP areas, and otherwise if a unit tripped ahead of the clock from above its shut-down limit.
- An area that returned while the coordinator's archive failed never served its plans for the archived versions. That takes a `keep` below 97.
- `check` rejected a kept period that an absent area had planned again. It now judges that plan from the first period that differs.
- `status` showed votes that a restore had ended, and 98 versions left in an area that was cut off. A run that dropped a scenario did not say that an absent area had kept it.

**Changed tests.**

| Change | Verdict |
|---|---|
| The overtaking run's shorter deadline in `TestTwoPublishingRunsOverlap` | As strict. With the later deadline that run rightly waits its turn, by an older rule. |
| `filesBehind` skips the grid after a roll | Weaker, for the timetable's schedules. It now does so only with standing votes. |
| The simulator's exceptions for held plans and for refusals | As strict without standing votes. With them its random schedules excuse any refusal for an area out of reach, so only the stories show that a covered run commits. |
| The fault harness's `noVoteCovers` | As strict without standing votes. It finds revocation and expiry in the record, and excuses unfit flows only under another scenario. |

## A third reader

This reader reproduced two things that the second had left.

**A coordinator of one replica committed version 2 twice.** North voted for version 2 while south was absent. North then went away, the coordinator
started on a copy of its disk from version 1, and south voted for another version 2. Without standing votes, north's vote would have been needed.
Such a coordinator now publishes without an area only once the areas have confirmed its disk. What-ifs go on.
A proposal that was stored with all its votes is still decided after a restart, as it is without absences.

**H37 is the price, and is open.** If every present area has a standing vote, none can confirm the disk, since versions may have committed without all of them.
So a plain restart during an absence stops the runs until the area returns. Before, they committed, but nobody could read which version was the latest.

| Option, none of them built | Why not |
|---|---|
| Trust the disk after the first commit. | It would serve the reused number as the latest. |
| Let a majority of the areas confirm it. | That is safe only if a majority must also vote in person, which forbids two absent areas of three. |
| Let a dispatcher vouch for the disk. | This is the likely fix. It needs a command and an entry in the audit log. |

**W69.** An area stored one standing plan, and a private plan replaced it. On its return every missed version got that plan, even one that
committed before the files changed. To keep the first plan for those would not do, since the area may have planned several times.

## A fourth reader

**W69 is fixed.** The area keeps the plans that it replaces, each with its files and the time at which the gateway saw them. A missed version gets the last
of those from before its decision, whose time the certificate already had. The keys are new, so a store without them behaves as before.

| Choice | Why |
|---|---|
| Clocks decide the order. | No message passes between the two while the area is cut off. A wrong clock gives a version the plan before or after, which is confirmed for the same flows. A later version never gets an earlier plan. |
| A plan counts from the change of the files, and not from when it was found. | A version that commits while the area is still planning would otherwise use a unit that is known to be out. |
| At most 97 replaced plans are kept. | A forecast may come every minute. The vote's own plan stands in for those that were dropped, so a version never gets a plan from after its time. |
| The run after a return continues from the latest version's plan, as it always did. | Its kept periods must equal that version's. If no version has committed since the area's last private plan, that plan is in none. |

The first draft had a side effect. Workers take a rolled plan's starting state again from the plan of the version before the roll, to mend plans of protocol 3.
That version may now have an earlier plan than the one which the area followed up to the roll. So the gateway withholds it after a roll in which the area was absent or held.

**H37 stays open.** Two more options were examined, and neither was built.

| Option | Why not |
|---|---|
| Trust the mark that a replica leaves in its machine's memory. | The coordinator may have run on another machine since, as in `TestALoneCoordinatorThatReturnsToItsFirstMachineDoesNotSayThatThereIsNoVersion`. Its first disk and that mark then still match. |
| Let the present areas be witnesses of its last life. | That other life may have spoken only to the area that is now absent. |

In that history the disk, the mark and every present area are just as after a plain restart. So no rule that reads only those can go on in the one case and wait in the other.
It takes a person's word, or three replicas.
