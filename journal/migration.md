# One migration, and no code for old binaries

## The problem

Each release worked with its neighbours' nodes, and could be rolled back. So every change to a record needed a reader for both forms, and
often a second copy for the old binary. A review counted some 300 lines for old binaries and 900 for old data. The known issues W1, W57 and
B75 existed only because of them, and [W1](bug-w1-carried-state.md) had survived a dozen patches. Only one old store had a test, and no archive or backup.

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
