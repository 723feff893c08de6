# One migration, and no code for old binaries

## The problem

Each release worked with its neighbours' nodes, and could be rolled back. So every change to a record needed a reader for both forms, and
often a second copy for the old binary. A review counted some 300 lines for old binaries and 900 for old data. The known issues W1, W57 and
B75 existed only because of them, and [W1](bugs/w1-carried-state.md) had survived a dozen patches. Only one old store had a test, and no archive or backup.

Parties already agree on a timetable, so they can agree on a quarter of an hour in which to upgrade.

## Fixtures first

`tests/upgrade/make_fixture.py` had eb95a54, 5489f1a and 8262d353 each run a real cluster: seven versions with a roll, intraday runs, a scenario, a revision, outages,
five archived versions, two sets of backups and an open run. Each packs into 230 to 300 kB.

- Certificates last ten years and begin yesterday. The script stretches both ends in the old build's own process. The study is in 2020, so no date ever passes.
- The address is in the signed trust files. To move a fixture we would have had to sign them again, and they would no longer be what that build wrote. So tests take turns instead.
- One tie climbs at its ramp throughout. A run that starts that ramp from the wrong flow then differs in every period.

A wrong guess: the first test deleted the archives before it restored the backups. The two older builds' backups do not have the archive, and the migration rightly waited for it.

## Where the migration runs

| Option | |
|---|---|
| Offline, on each replica's database | Replicas stop at different entries of the log, and have entries that are not yet applied. Each would have to rewrite its log too, and their revisions would differ. |
| A command that an administrator runs | It is one more step in the quarter of an hour, and another after each restore. |
| **The leader, through the log** | Chosen. All replicas get the same result, a restored backup needs nothing more, and fencing is that of any term. |

Two things must come earlier, when a replica inspects its disk, because joining replaces the disk's state: the check that the archive is there, and the copy.
The copy is made of hard links. This build only ever opens a database that it has just written anew, so the old files never change, and the copy costs no time and no further room.

The check sees the database without the log's last entries. If those change what is needed, the leader waits with the same message, and the copy is the way back.

Versions are not rewritten, and none is signed afterwards: the first certificate names the latest old version as its predecessor.

## Open runs are refused

They could have begun again without their checkpoints. But their grids were placed in time by the old rules, which held a limit's last value beyond its end, and the gateways have
the old workers' states. A refusal is always allowed, and lets the method change its checkpoint freely. A plan that was prepared for a run which did commit is installed as usual.

## Keeping old builds out

Old builds accept their neighbours, and cannot be changed.

| What | Why it is not simply 5 |
|---|---|
| Stores have format 6 | 8262d353 opens a store of 5, so that an upgrade could be undone. |
| Nodes send 1005 for protocol 5 | 8262d353 would carry out a call of 5. A new replica could then join an old group. A header without a number passes at eb95a54. |
| The manifest has another seal | eb95a54 reads no format. It now takes the database for damaged, and waits. |

[An earlier entry](upgrades.md) rejected that last trick, since such a build would discard a good disk. It does so only to copy the state of a majority that it can use, and then the
migrated disk has never been in a majority. Changing the members' IDs would have given a better error, but the old log has entries that name them.

## What is left of old data

- `Ledger.Continuable` still finds the flows before a horizon in earlier versions, because a restore rebuilds versions without that record. It also serves a run that goes back to an old version.
- Workers still correct the starting state in a plan of 5489f1a, since Go never interprets a plan. The migration copies the plan from before the roll. If the roll also went back, the gateway cannot know which plan
  that is, so a run on an old plan now reads the archive, where it used to go on from a state that might be wrong. If that plan is lost with its backups, the record stands.
- The coordinator no longer asks the ends where a ramp starts, which took 250 lines and could be lied to. The cost is a refusal in one case: a restore has rebuilt a version whose run went back to an archived one,
  the archive is out of reach, and the run is from period 0.

## How long an upgrade takes

`python -m bench upgrade` had 8262d353 commit 96 versions of the main job's study, and then upgraded that folder three times, to ff5bf7ba. All 39 replicas and 12 workers shared
three cores of a busy AMD EPYC machine. The coordinator's database had 34 MB.

| Seconds | Backups | `down` | `up` | `load` | Next run |
|---|---|---|---|---|---|
| First | 3.9 | 4.0 | 49.1 | 3.7 | 5.5 |
| Second | 3.1 | 4.5 | 45.8 | 6.1 | 3.6 |
| Third | 1.8 | 3.6 | 35.1 | 3.2 | 5.6 |

In the third, 13 s passed from the first replica's copy to the last group's migration. Compiling the solver takes 29 s on one core. Installing the wheel was not timed.
That study has no times, so the migration had no versions to read back through.

## Under faults

All of this was on three cores, with the code of main at about 3f62572e, three areas and three replicas a group. The scripts were not kept, since they need the old builds.

**Six upgrades, two from each old build.** One replica of each group was killed early and left behind. Every other node was killed in mid-publication: once when an area had prepared its plan, and once when the
coordinator had committed and no area had installed. The new replicas were killed four times: after the copy, as they joined, and twice just after a term began, which left some groups migrated and others not.
In all six, every replica then gave the same latest version, the old versions and plans were the same, the undecided run was refused or the committed one installed, and the next run began its ramp where it should.
A backup from before the upgrade was then restored: the coordinator's in three, and a gateway's in three. Five went on to commit. In the sixth, eb95a54's gateway had accepted no ties, and declined
until `tieline load`, as it is meant to. The script had only run `confirm`.

**Mixed builds, once for each.** A new replica among old ones waited with its state unchanged, and said why. So did old replicas on migrated stores, even two of eb95a54 beside a usable old disk.
With the copies put back, the old build committed again, and so did the new one after a second upgrade. That failed at first for two builds, whose `up` cannot read today's `loaded.json`.
The runbook now says to copy a local cluster's whole folder.

**`tests/upgrade`** failed four of twelve in its first run. Two were the wrong guess above. In two, the Python code had been changed under the running test, and they passed afterwards.
A later run failed one, and was stopped, while the benchmark's 51 nodes shared its three cores. Without those it passed all twelve, and then the thirteenth.

## A second reader

A model that had written none of this followed the runbook with the three old builds, on studies of two to four small areas. It compared versions, plans, exports, reports, runs, audit entries, outages and scenarios
with what the old build had said, and then ran again. Nothing stored differed, but for fields and CSV columns that were added, eb95a54's single outage shown as a list, and one computed bound by 1 in 23,444.

| Old build | What the store had, or what was done |
|---|---|
| 8262d353 | A running timetable, a held area, one that had left, outages of units and ties, a revision, a private patch, groups of one. Its backups were restored by either build, before and after the upgrade. Its command and Python client worked with the new nodes. |
| 8262d353, eb95a54 | Engine classes, and with the first an LP file. Void versions. A horizon from noon with undated files, and a curve that is now rejected: runs are refused, with the file's name, until it is corrected. |
| 5489f1a | A day-ahead slot that rolled just after the upgrade. Groups of three without their archives, and then with eight rounds of random kills. Its backups, on new machines and after a mistaken `init`. |

**Found, and left.**

- A rejected file cannot be loaded "before it is edited", so the first `load` needs `--replace`. The runbook now says so, and `tests/upgrade` checks it.
- A lone coordinator that is started on its disk of 5489f1a, after newer versions, draws a second identity. It serves no wrong version. But a backup of *that* disk is then refused for good, even with `--refounded`,
  so it takes one from before the mistake. Taking the name from the note would mend it, and would make the note [a source again](one-identity.md).
- The advice to roll with the old release, if a needed archive is lost, cannot be followed once the other parties have upgraded. With the default `keep`, this takes 1,000 versions without a roll.

**The tests that changed.** Those of mixed builds, roll-backs, landmarks, the mark in memory and the question to the ends tested only what was deleted. Those of L31, W13a and B75 are stricter, and those of B19 and H33 check the same behaviour without a skip. Two are weaker, and neither loses confirmed data in ordinary use.

- P197 now allows a refusal, which changes nothing and ends when the archive is mounted.
- A trial's log can win only if somebody puts its disk, with the same authorities, into a group that is older than identities, just for the first start. The group's own disks are then in `before-upgrade`.
