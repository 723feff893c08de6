# The fault check *carried* keeps each area's record itself

**The problem.** The check compared a rolled plan's `initial` with the version before, and accepted any other start from an area that had been absent.
So it could not see a run that continued from a plan which nobody had followed. It knew nothing of late outages either, and first reported a right plan: a unit
had been out in a lapse. The patch for that believed the plan's own note.

| Option | Verdict |
|---|---|
| Compare with the inputs that the gateway gave the run | Those are the product's answer to the very question. |
| Call the product's `unit_account.py`, or the chains' `reality.py` | The first is the rule under test. The second needs one order of events, which a fault run lacks. |
| Keep the record from the calls, with a set of possible states | **Chosen.** |

**How.** A forecaster now measures in one file of three, and a voter's tries to adopt one of two during its usual pause. The checker lays every plan out in time.
A version that an area voted for writes its open periods, and an acknowledged adoption writes the plan that the operator then read. Each unit and store is walked
forward from the facts, by the manual's arithmetic. A fact that was stated while a run was open may count or not, so the walk keeps both states.
It is in Go and needs no solver, so a planted bug can end its run at the first evidence.

**What it does not judge,** and counts in its report: a unit's state after a lapse or before the first horizon, and an adopted plan that nobody could read.

**Wrong guesses.**

- That `followed` needs an adoption since the last vote. It stays in every later version that keeps those periods.
- That every version's plans are read. In a run that is stopped some are not, and the record then went stale. It is now forgotten there.
  The same explains *atomic*'s "never served its plan" in stopped runs: they end before the final reads.

**Runs, on three cores.** With far fewer readers and dispatchers, 46 versions with absences, stores and nine adoptions kept it, and it caught `measurement-lost` and `adoption-ignored`.
A first try at the second missed it, since that run was stopped before most plans had been read. `make faults-events` was stopped after 64 of its 100 versions.

**It found W960 there, which [is fixed](the-real-state.md).** A unit was measured as on, and an outage then stopped it, so a version began it as off for one period. After four later measurements
the gateway had dropped that one. A run with `--from-period 1` went back behind all four, and began the unit as off for 158 periods. So its minimum time down no longer bound it.
