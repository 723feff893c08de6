# The client, the exports and an area's own report

Times here are from a shared machine with a load of about 20 on 32 cores.

## One way to name a service

Every command took `--dir`, a local cluster's folder, which has every organisation's keys. A real user
has one party's.

| Option | |
|---|---|
| Flags for the addresses and three PEM files | Six flags on every command, and twelve for a report, which calls two groups. |
| A `client.json` in the folder | Built (9feb0ba). One more file to write by hand, and its addresses go stale when a replica moves. |
| The party's signed `trust.json` | Kept (ffa1287, which removed the last). Enrolment writes it anyway. |

`client.Access` was the one place that knew the form, so the change touched no command. Trying each
command with an area's keys alone showed that an operator could not list or follow the runs that it
took part in. `GetRun` and `ListRuns` are now open to it.

## Keeping pandas off the start

Processor time to import the command line, as medians of eight starts in each of two series:

| Before this work | With it | If it imported pandas and pyplot |
|---|---|---|
| 0.18 s, 0.20 s | 0.18 s, 0.21 s | 0.99 s, 0.95 s |

So a `Schedule` holds lists and makes a table when asked, and CSV is written without pandas. A test
checks which modules a start imports, which unlike a time cannot fail by chance.

## Where to work out the gain

| Option | |
|---|---|
| The worker, when it confirms a plan | Going alone took 4 to 20 s for areas of 400 to 730 units, and a deadline run would wait for it. |
| A background job in the gateway's pool | A new kind of job, with storage and failover of its own, for figures that nobody may read. |
| The reader's process, on request | Kept. The daemon never sees a cost. The reader waits those seconds. |

Our first idea was to price the plan by the gateway's current file. Forecasts change every quarter of
an hour, so that would compare one forecast's plan with another's cost of going alone, and say nothing
of it. A run already has its own copy of the files. The write that installs a version now moves that
copy, about 100 kB for 800 units, and the last 200 are kept. From the decision to reading the version
at a gateway of three replicas, with two areas of 800 units, ten runs in each series:

| | Median, ms | Worst, ms |
|---|---|---|
| Without the copy | 7, 7, 7.5 | 9, 8, 12 |
| With it | 8, 12, 7 | 9, 16, 9 |

That is after the commit. Before it, preparing a plan stores the brief too, in the same write.

## What "the gain" is

Going alone is a unit commitment of its own, so there is a bound and there is a plan. Either alone
misleads: the bound understates the gain, and a poor plan flatters us.

| Units in an area | Plan above bound | Seconds |
|---|---|---|
| 11 to 19, 12 periods | 1.6 to 2.5% | 0.3 to 1.8 |
| 23 to 38, 48 periods | 0 to 1.6% | 0.1 to 5.2 |
| 401 to 730, 48 periods | 0.005 to 0.011% | 4 to 20 |

For one small area the two gains were 21,449 and 14,097, and for another +682 and −3,883. We report both.

For an area that cannot go alone, a price on lost load would set the answer, and we would have chosen
it. We give no gain, and a proven least shortfall instead. Shortfall in the relaxation is no proof,
since it may only be cheaper than the alternative; the proof is a bound with every cost set to zero.

A test of mine assumed that an area which can go alone from period 0 can do so from period 2. It failed
now and then: after one of two valid day-ahead plans, the importer was 19.443 MW short in one period, and
an exact search by HiGHS gave the same figure. The report was right and the test was wrong.

On twelve areas of 20 to 40 units the reports' costs summed to 39,817,153.53, which an independent
checker gave for the whole result too. The incomes summed to zero, and every area gained.

## The market document

We looked for something that we had not written to hold it against. `entsoe-apy` has bindings
generated from ENTSO-E's schemas, and a system operator's public repository has the schema itself.

We assumed that bindings which parse a document have validated it. Of seven planted mistakes they took
four: a revision of 1234, seconds in an interval, a 17-character party and position 0. They record the
schema's facets and enforce none, so the test now walks those itself. The schema accepted the
documents at the first try. It is not ours to ship, so that test runs only when it is given a copy.
`entsoe-apy` is under the GPL; only the tests import it.

The schema decided two things. A revision number has three digits, and we make 96 versions a day, so
the version goes in the document's `mRID`. An area's name may have 200 bytes and a party's code 16, so
placeholders are shortened with a digest. We considered making them well-formed EICs, and decided that
a placeholder had better not look real.

## Found by looking

In a pipe every table was fine. On a terminal of 80 columns `tieline runs` cut each run's id to
`20270104-…`, which `cancel` and `follow` cannot use. The first column is now never cut.
