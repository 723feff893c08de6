# Tidying

The whole tree was read once more after its parts had been built side by side.

## Go, the protos and the page

`deadcode -test ./...` and staticcheck found nothing, and no function of the daemon is over 50 lines.
We had expected dead options and copied blocks. What reading found was mostly things in the wrong place.

| Found | Now |
|---|---|
| Three ways to replace a file, of which the trust file's did not sync its folder | `durable.Replace` |
| `rpc` imported `replica` and `machine`, only to say who attends a leader | Package `presence` |
| `config` held an HTTP transport | `rpc.CoordinatorClients` |
| `coordinator/server` called `controlroom`, which imported `coordinator` | The control room names the two reads that it needs |
| What an area is not shown was decided in two packages | `controlroom/privacy.go` |
| Two names for a group's member; "claim" for both an epoch and a place in the pool | `identity.Member`; `pooled` |
| Copies of reading runs with their progress, of scaling a penalty, and of looking at the leader's session | One of each |
| `Replica.Leader`, which only tests call. `deadcode` misses exported methods | In `export_test.go` |

**One bug.** `bench/failover` still searched the workers' logs for the text that they had before they
became JSON. Its two "publishing" rows could never see a confirmation, and its "busiest" worker was
always the first. The published figures are older than that change.

**Left as it is.**
- `durable` is 35 lines of our own. We did not try a library for it.
- `Ledger.Follow` (slots) and `Area.Follow` (the agenda) share a verb. A planted bug's patch quotes the first.
- `Recollections.version` is the longest function. Its cases are one argument about a restore, and read best together.
- Both servers have a `session` and a `lead`. They share little but the shape.
- The page's JavaScript has no unused export, and the protos' field numbers are in stored records.

## Python

vulture found one unused attribute, and reading found a counter. Here too the trouble was where things lived.
To show that no answer changed, we recorded 971 jobs of rehearsed runs (every kind of task, with the
built-in solver and with an own one) and replayed them afterwards. Each reply was the same byte for byte.

| Found | Now |
|---|---|
| `solvers` and `area` imported each other | The problem is `solvers/problem.py`, and choosing a solver is the area's business |
| `adapter` was both the interface below `study` and a responder above `area` | The upper half is `area/own/` |
| Two responders, each with its own table of tasks, confirmation and joining of the past | One `Responder`; `PglibTasks` and `OwnTasks` hold only what differs |
| "Revision" for a file at a gateway, for a checked study and for a second commitment; two classes named `Answer` | `CheckedStudy`, `recommit.py`, `OwnAnswer` |
| Three benchmarks that each started and stopped a cluster, two of which parsed its logs | `running` and `logged_jobs` in `main_job.py` |

**Two bugs**, each where an early feature met a later one. `tieline central` wrote its result without the
study's `start`, so `tieline check` refused it as bad input if the forecast was longer than the horizon.
And `check --base` ended in a traceback if the base was from before an area was added.

**A replaced test.** `test_carries_on_when_highs_gives_up` failed HiGHS one to three times, to reach each
of three retries. Its successor stops our simplex and fails HiGHS up to twice, which again reaches all three,
with the same study and tolerance. It failed for four of five faults planted in `last_resort.py`, among
them a missing last retry. The fifth, a lost origin, fails 56 cases of `test_dual_simplex.py`.

**Left as it is.**
- `api` beside `client`. One is the documented interface; the other is the calls under it, which workers use too.
- `exports` names `api`'s `Schedule`, for types only. `adapter/pypsa` imports the folders above `adapter`, but is only ever loaded by name, and its path is documented.
- `files.write` syncs and `study.documents.write_whole` does not. Keys need that; results can be fetched again.
- The validator repeats rules of `build.py` on purpose, and `cli` reads times itself so as not to import NumPy.
- The sparse matrices, heap and factorisation in `solvers/columns`: compiled code cannot call SciPy's. See [the simplex](simplex.md).
- `main_job.py` imports nothing of ours, so that it can time the baseline commit.

## The benchmarks and the Go tests

These were read last. We expected dead options in the benchmarks, and found none. The gap was in what they checked.

| Found | Now |
|---|---|
| `bench/failover` and `open_pages.py` timed runs whose results nobody checked. Nor were `main_job.py`'s later runs | All are validated |
| Only `bench/days` could ask a second checker | `--checker`, through `objections` in `main_job.py` |
| Commands and their parts side by side in `bench/`, and `at_scale.py` importing from another command | A folder for each command that has parts |
| Three copies of a scratch folder that SIGTERM unwinds, and a fourth without the signal | `workspace` |
| Three stores in memory, of which two ignored a write's conditions | `storetest.Memory` |
| The simulator's `planRestores`, which by now also planned crowds and new areas | `twist` |

**Left as it is.**
- The shared parts live in `main_job.py`. A module of their own would read better, but that file is run as a script, and must work with any commit.
- The simulator keeps its own store, which fails at random and is tuned for a million schedules.
- Tests check errors with a six-line `must`. An assertion library would save a few lines in a few packages.
- `at_scale.py` keeps what-ifs open in its own way: it lets the first ones finish, and `what_ifs` cancels them all.

**Citations** had been written from memory, and were compared with other projects' reference lists and publishers' pages, not with the
papers. All agree but one: the only list with Knueven's matching formulation has another DOI than ours, so we now give the journal instead.

## A second reading

After the tree had grown by another 28,000 lines, we read the coordinator, the gateway, the servers, the client and the operations code again, and the
comments of most other packages. We had expected dead code and copies. `deadcode` and vulture found none that tests or frameworks do not call, and a search
for repeated blocks found nothing worth merging. Reading found the following.

| Found | Now |
|---|---|
| Seven copies of the choice between a gateway's client and the coordinator's | `group_client` |
| "Census" for both a checksum of a database and the figures for monitoring | `manifest` and `Stats`. The stored key keeps its name. |
| "Main line" in the code for what the glossary calls the main branch | One term |
| Names such as `excuse`, `heed`, `shaken` and `frugalCodec`, and about 80 comments that had to be decoded | Plain words |
| The gateway's `run.go` held both solving and voting | `vote.go` |
| Installing a wheel over one with the same release number did nothing, so the runbook's upgrade kept the old code | The runbook forces the installation. |

The first renaming of "census" also changed the key under which stores keep the manifest. We noticed that in the diff, before it was committed.

**Left as it is.** `Shelf`, and the receiver `d` of `Frontend`, are quoted by the patches that plant bugs for the fault tests.
