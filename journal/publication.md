# Publishing a version

## The problem

Thirteen etcd clusters share no transaction, yet a version must commit in all or in none, never after
its deadline, and be readable in an area that is cut off. Two-phase commit blocks when its coordinator
fails, but here the coordinator is replicated and a decision is one write, so it blocks only while a
majority is gone. The choices below are about correctness. They were settled by argument and checked in
simulation, not by timing.

## The deadline

| Rule | What goes wrong |
|---|---|
| Read the clock, then commit | A leader paused between the two commits late, and nothing records that the agreement was in time. |
| Compare a lease in the commit | etcd's leases are renewed by each election, so they do not expire at a time of day. |
| Store that all have prepared, then read the clock, then commit | Chosen. A pause before the reading refuses the run. A pause after it only delays a decision that was earned in time. |

The replica that sets a deadline is seldom the one that enforces it, hence an allowance of 250 ms for
skew. With the allowance removed, a schedule among the first hundred commits late.

The rule errs one way: if the proposal was stored in time and its leader dies, a successor that
arrives after the deadline refuses the run. It cannot know when the write happened.

## Reading in an area

| Option | Verdict |
|---|---|
| Always ask the coordinator | A cut-off control room could not read its own schedule. |
| Acknowledge a run only when every area has installed it | One area that is down would hide an outcome that is already a fact. And a reader at the coordinator could still see the version first. |
| Ask only while holding an undecided plan | Chosen. |

This became simple with one invariant: **every prepared plan follows the installed version.** Preparing
is conditional on it, and installing deletes them all. "Am I in doubt?" is then "is there any key under
`prepared/`?", in the same snapshot as the version. A what-if's plan lives elsewhere, so 40 of them
never block a read.

Decisions are facts, so installing needs no epoch and any replica may do it in the course of a read.
The leader also pushes each decision, so that an area cut off a moment later already has it.

The argument needs every area in every version. That is why the list of areas is fixed by the first
run: a newcomer would answer "version 0" alone, and an area that had been dropped would answer with an old one.

## After a restore

A restored coordinator rebuilds versions from the areas' flows, and the digest in each key proves the
result whole. The hard case is a plan that every area has prepared and none has heard about. The lost
coordinator may have committed it and shown it to a reader, or refused it and said so.

| Option | What goes wrong |
|---|---|
| Drop it | The number goes backwards, and is then used for other flows. |
| Commit it | May publish a run that was refused. |
| Void that number, and repeat the last known version under the next | Chosen. It may lose one acknowledged version, which the loss of a whole group is allowed to. |

We void only if *every* area holds an undecided plan, not if any does. Otherwise nothing can have
committed, and an area that holds none would go on answering alone with the lower number.

A restored gateway may have forgotten its vote in a run that is still open. It stores a blank prepared
plan for each open run, which makes it ask until they end.

## Limits

- A restore assumes that the old group is gone for good, and its last messages with it.
- A version can commit on the vote of an area that has since lost every disk. That area then has the
  flows but no plan.
- If the coordinator and the areas at both ends of a tie are all restored, a version that only the
  other areas have cannot be made whole. It becomes void at the coordinator, while those areas still
  show their part of it. The simulator's random schedules restore at most one area.
