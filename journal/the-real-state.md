# Every run starts from the real state

**Problem.** Nobody could say "this unit is off". A new day's file that said so was ignored, and the roll ran the unit at 400 MW
within its minimum down time. An outage in kept periods [had no effect](bugs/w64-outage-within-kept-periods.md), so a store kept
a charge that it could not have taken. Earlier repairs had guessed a trip from a file's numbers, and each guess had an opposite
case: [W3](bugs/w3-early-trip.md), [W48](bugs/w48-idle-unit-taken-for-tripped.md), [W545](bugs/w545-off-each-morning-is-no-trip.md).

## Decision

A unit gets an account, as [a store has](store-account.md). From a measurement or an outage it is followed towards its kept plan,
and the result is recorded in the plan as an *opening*. Kept periods are never rewritten. The rule is written once, in
`unit_account.py`, and each format only supplies its limits and its planned states.

The solver and the validator see a working copy, in which the unit has had its real status since before period 0. Its time on or
off before period 0 is then negative if it switched in a kept period. That needed one line in each, and no new rule.

| Option | Why not |
|---|---|
| Follow the measurement again in every run, with no record | A later version's plan begins with a jump, which the unit would then be taken to ramp through. A trip whose outage has been ended looks the same. And `check` would not know where a version began. |
| Rewrite the kept periods, as `followed` does | They are promised to stay as published. |
| Make up kept periods that lead to the real state | They cannot say that a unit switched just as the first open period began, so its minimum time would be a period short. PyPSA's counters have the same gap, which `has_just_switched` closes. |
| Keep a horizon of every unit's dropped periods | A third more numbers in each rolled plan, for measurements that arrive after their period was dropped. Only units with a pending fact keep them. |
| Let every recorded outage correct the past | `tieline outage` without `--from` dates one from period 0. A battery that tripped at 14:00 would lose the morning's charge, and so would every such outage on record at the upgrade. The command now notes from when it knows. |
| Reject a unit that is on under its minimum | Real units pass through that range, and one such row would reject the whole table. |

**A trap.** PyPSA's history corrects the counters of an earlier release, which it knows by a rest that is one period longer than
the plan shows. A measured stop can look just like that. Units with an account are left out of it.

**Withdrawal.** Plans may already follow from a measurement that is withdrawn. A store's account keeps the level that the plans
alone lead to, so its step is undone exactly. A unit is followed from where it was before that opening.

**Loads.** A table of units changes the file in force, so at first each changed folder was a conflict afterwards. No load can undo a
measurement, so the folders' rule now looks past them.

## Checks

The chains' judge has the same rules from the manual, on the whole stitched history, with no horizons or accounts.
Its first disagreements with the product were:

| Seeds | What it was |
|---|---|
| 9000, 9003, 9006 | A bug, W820: after a gap, ties ramped from the grid's `flow_t0_mw` of days before. |
| 9100, 9110 | The judge forgot a measurement while a scenario removed its unit. |
| 9103 | The judge counted a level again after its capacity was cut. |
| 9002 | A measurement lay ahead of the vote, so the plan in force did not lead into the roll. The vote rightly had no tail. |
| 9102 | The judge's rival left a must-run unit off in a horizon that could not see its next outage. |
| 9123 | The system was infeasible by 0.04 MW, which is within the ties' tolerance. No measurement took part. |

**Size.** With all 800 units of an area measured before each run, `revise` took 1.0 to 1.7 s and the run 0.5 to 0.8 s, against 1.1 s
without measurements, on busy cores. The plan grew from 484 to 645 kB. It would have grown with every run, so it keeps four openings.

After that, 32 fresh chains found nothing, nor did three with failing leaders. With only late outages and the restores' measurements,
three of seven chains failed on 01ec76e4. Two days of `python -m bench shadow-day` committed a valid version in all 50 runs.

An independent test on three replicas then found five faults, which the chains could not draw:

| Fault | Fix |
|---|---|
| W1000: a stop at 01:20 counted from 01:00, so the unit restarted too soon. | A measurement never counts before its `since`. |
| W1001: `--over` and a second run from the same period forgot a trip. | An outage that a run has counted stays counted. |
| W1002: a plan remembered a scenario's measurement for runs without it. | It holds only for the periods that are kept of its run. |
| W1003: a scenario's initial conditions were ignored beside `"initial_state": "measured"`. | They are that scenario's measurement. |
| H1004: a folder that had a measurement of its own still met a conflict. | [Fixed later](bugs/h1004-a-folders-own-measurement.md). To record a load's result without measurements let the folder's old `null` withdraw a later one, so that was undone. The gateway would have to know what the folder's last load stated. |

Chain 101099 found W1072. A run began from a measurement in period 3, and the next, from period 1, left the unit out. The accounts of
units that a run lacks were copied as they were, so the replaced run's opening survived: the unit seemed to have run until period 3,
and a must-run unit rested two periods too long. Such an account now loses what the replaced periods had counted, as any other does.

Chain 101114 found W1073. A unit's outage began in period 9, a run from period 10 left the unit out, and it returned in
period 16. It had rested for 7 periods and was given 6. Facts are followed with a unit's limits, which a file without the unit lacks, and
on its return the outage is more than a horizon old. To count it without limits would be wrong whenever the outage ends within the kept
periods. To keep its last limits would burden every unit, since an outage may be reported after the unit has gone. So the account of a
unit that a run lacks is *pending*: rolls keep its planned states, and on its return its facts count as far back as those reach. A unit
may never return, so this ends after 1,000 periods. Its rest is by then about that long either way.

A PyPSA generator's planned states are in the plan's series, which reach only a horizon back, and its account was dropped with it. The account now stays pending too, and
*remembers* those states with the period at which they end. A roll only moves that period, since it cannot read the adapter's counters. To lengthen the series would have
burdened every generator. To take the unit to have run for long before them would be wrong for one that had just started.

The fault check *carried* found W960. An account had only its latest reading, and relied on the gateway's last four for a run that went
back behind it. A unit that had been off for 2 periods then began as off for 158. The account now keeps the superseded readings, with
their outages, back to the last one at or before period 0. A store's account already did. To keep more at the gateway would only move the
limit. The price is about 130 bytes for each measurement within the horizon, until a roll passes it.

That left W961, which was found by reading: a measurement that only replaced periods had counted was known to the gateway alone, and so was lost behind its last four.
A test then showed it in both formats, and for a unit that the run in between lacked. The account keeps those as `replaced`, as a store's did, and takes in their corrections
and withdrawals. One that no run has counted is not kept, since a `null` may withdraw it and the gateway forget that, all between two runs.

Chain 180068 found W1751. A unit was measured, that was corrected, and the correction was withdrawn. The judge expected no measurement, and the run used the first.
The manual sides with the run, but the run was right by luck: the gateway had dropped the first, and only a plan that had counted it still knew it. Of four orders of
these steps and runs, three began 100 or 200 MW from the true state. The gateway now keeps up to four statements for each of its four times, and a worker takes the
last that stands. To count statements instead of times would have let corrections push out a measurement that no run had counted.
