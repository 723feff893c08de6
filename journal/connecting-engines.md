# Three ways to connect an engine

## The problem

An operator's commitment engine takes bids and returns a whole plan. It cannot be relaxed, it may not be written in Python, and a call takes tens of
seconds. Tieline asked for a Python class that could be relaxed. In earlier trials the same Egret that worked as such a class was refused at 810 s as an external program.
The shipped example also passed `tieline conform` when it reported a wide gap, and its run then never left pricing. This entry is about the operator's side;
[the method's side](integer-only.md) has its own.

## One interface

`Engine.plan` takes bids and returns a plan. `Solver` is a subclass that can also be relaxed, and that answers `plan` through its own `solve`. So there is one interface with
an optional ability, and solvers that were written for the old one still work. An external program and an MPS or LP file are two shipped subclasses, so the check,
the past and `conform` exist once.

**A bid counts from a base, and not from its lower limit.** One falling staircase from `min_mw` would be simpler to explain. But a firm call has prices of thousands of times the
usual one, and the payment for all the steps up to the target would then be most of the objective. An engine that stops at a relative gap of 0.1% could return nearly any plan. This was reasoned, not measured.

**A program for a pglib-uc file never sees the past.** Tieline writes it a file of the open periods, with the past as initial conditions and outages as `fixed_on`. The other choice was
to hand over the file and the past as for any format, which would make every wrapper repeat the rules for trips and minimum times. It also lets Tieline's own validator check the plan.

**The check of a program's own format is a second verb of the same command.** A second command would suggest more independence, but could not enforce any.

## Leaving no process behind

| Option | What it misses |
|---|---|
| Give the program its own process group, and kill that | A worker pauses and kills its solver's group, which the program would have left. A daemon leaves any group. Nobody is left to act when the worker is killed. |
| Ask the kernel to kill the child when its parent dies | Grandchildren, and the folder with the area's data. |
| **A small supervisor for each call**, which adopts orphans and watches a pipe from its caller | A call costs one more start of Python. The whole call of the Go example takes 0.06 s. |

A hang is measured in ticks of a thread and not on a clock, because a what-if's solver is paused for urgent work. A program that was paused for 5 s with a limit of 1 s finished normally.

On a cluster with three replicas and two workers an area, the example's program was made to crash, write nonsense or hang in one call of twenty, and to start a daemon in every call. Four clients made 18
runs while a random node of that area or of the coordinator was killed 18 times. All 18 runs ended with a valid result. No process or folder was left, and the errors' texts were found only in that area's gateways' stores.

## The periods of an MPS or LP file

Such a file has no periods, and an intraday run must fix the past. The options were a list of every variable's period, which needs code, or no intraday runs, or reading the period from the name.
We read it from the name. A wrong guess would silently fix the wrong variables, so the file is refused unless most variables in the rows of one period's exports belong to that period.
LP and MPS files that Pyomo and linopy wrote pass `conform`. Our first pattern failed on linopy, which ends each name with a serial number.

## A wide gap

The stopping test compared a relaxed answer with the solver's *proven* bound, so a reported gap of 1e9 could never pass. Pricing can do no better than the solver's own answers, so it is now
compared with those, and the gap enters only `gap_bound`. In return `conform` no longer lets a gap excuse a relaxed answer. A solver that ignores `whole` and reports a wide gap is told to take bids.

`conform` also found a mistake in our own wrapper for Egret. We took the dual of the bus balance for the price, and it was 6.65 away from a bid of 30.67 that was partly taken. Egret counts demand
in its reserve constraint as well, so that dual is part of the price.

## Egret in one of three RTS-GMLC areas

These are single rehearsals of 48 periods, with Egret and HiGHS as the engine of `area-1`, at a gap of 0.1% and 15 to 40 s a call. The reference is the cheapest schedule
that `tieline central` found in 200 s, or that a run with built-in solvers did. The aim was four calls, within 0.5%.

| Day | The method's first version, without prices | The same, with prices | After its tuning, with prices |
|---|---|---|---|
| 27 January | given up after 15 calls | given up after 18 | 3 calls, 0.62% |
| 3 April | | | 2 calls, 0.25% |
| 6 July | 7 calls, 0.63% | 3 calls, 0.64% | 4 calls, 0.07% |
| 27 October | | | 4 calls, 0.39% |

On a cluster with three replicas the summer day also took 4 calls and 120 s, for 0.07%. The winter day misses the aim. The tuning had seen figures for these four days, so they are not a fresh test. We first blamed the summer day's 0.64% on our wrapper. But at the flows of a built-in run
Egret found the same commitment, and the built-in stand-in for an engine lost the same 0.64%. The bids were too stiff, so the engine moved little in each call and the stopping test passed early.

We later rehearsed these days again, on a very busy machine, and also with Egret's prices withheld. The reference is a run with built-in solvers that could search for 40 s.
**The aim is missed on two of the four days with prices, and on three without.** The winter day was as dear before [the changes for scarce days](integer-only.md#scarce-days-and-poor-engines).

| Day | With prices | Without prices |
|---|---|---|
| 27 January | 2 calls, **0.91%** | 2 calls, **0.87%** |
| 3 April | 2 calls, 0.17% | 2 calls, 0.22% |
| 6 July | 3 calls, 0.28% | **17 calls**, 0.21% |
| 27 October | given up after 300 s of processor time and **6 calls** | the same, after **8 calls** |

## Engines that offer as little as they may

[`tests/adapter/outsiders`](../tests/adapter/outsiders) has three engines that use only what the guide describes, and none gives prices. One is an external program with a priority list
and a random search. One is a Python class that stops at a wide gap, with a new seed in each call, and may schedule whole MW. The third is an LP file with general integers.

Seven studies of three or four such areas, of 6 to 15 units each, passed `conform` and ran on a replicated cluster: a day-ahead run, a what-if and an intraday run each. All 21 runs
committed within 19 s and passed `tieline check`. The day-ahead runs cost 0.14 to 1.3% more than a proven bound. An eighth study had a scenario with more demand than supply, by our mistake.
Its what-if exposed the first of the faults below, and we cancelled its intraday run. We found the others by reading the code. Each passed `conform`.

| Fault | Remedy |
|---|---|
| An LP file's binary came back nearly whole, and the validator rejected the plan three times. | Decisions are rounded within a solver's tolerance, as for a solver that can be relaxed. |
| A heuristic that gave up once had the run refused as infeasible. | After its first plan, that is only a failed call. |
| Prices that merely repeat the typical price would mislead the rounds. | Prices are kept within the range that the steps taken allow. |
| `conform` gave the engine's own time limit, and a run may give only 28 s. | It gives 28 s. |

**So `conform` can still pass an engine whose run is refused.** With calls of 40 s, [such small areas do not always settle in time](integer-only.md#scarce-days-and-poor-engines).

## PyPSA at real size

SciGRID-DE has 585 buses and 24 hours, and is a linear programme. It was cut at its median latitude, which gives 17 ties. PyPSA solves the whole in 7.5 to 10.6 s on the same busy machine.
These are single rehearsals, whose number of rounds varies by a factor of two between near-equal variants:

| | First call | A round | After a bound | Run |
|---|---|---|---|---|
| Before | 69 s | 0.6 to 2.5 s | 7 to 11 s | 238 s, 101 rounds |
| Presolve on the first solve, rows of one variable as bounds, and a basis of its own for bounds | 4.7 s | 0.3 s | 0.3 s | 70 s, 186 rounds |

The guess that the warm start was lost after each bound was right, but that was only a fifth of the time. The first solve ran without presolve, and five sixths of PyPSA's rows are bounds on
one variable. Devex pricing then took a replay of 45 calls from 12.1 to 9.1 s. [The figures on a cluster](earlier-figures.md#own-solvers-and-pypsa) are 6.0 and 6.5 times PyPSA's solve.

What gained nothing:

- **True duals in place of the penalty's slope**: 192 and 139 rounds on two cuts, against 186 and 111.
- **Fewer blocks near the target**: 13.6 s for the replay against 11.4, because the pivots rose from 17,000 to 25,000.
- **Removing fixed variables**, and six other options of the simplex: all within 5%, or worse. A round takes about one pivot for each tie and period, whatever else is done.

## PyPSA with reactances

A solver may state its lines. Tieline then writes each market flow as a weighted sum of exports and line flows, and puts the usual charges on it. The angle at a tie's bus is taken along one path from another's,
since shift factors would have a term for every line. SciGRID-DE with reactances on all 17 ties ended 0.002% above PyPSA's solve of the uncut network, which checks the units and signs independently.
It took 320 s, which is 32 times that solve: it needed 194 rounds of about 1.6 s. That is not yet good.
