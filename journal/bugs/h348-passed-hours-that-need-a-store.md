# H348: the run after a lapse was refused if the passed hours had needed a store to charge

**Found by** an independent test of the fix of W332, before any release had it.

**How it showed.** A night's surplus, or a morning's peak, had every area told that no agreement exists.

**Cause.** That fix forbade charging in the passed hours, while their balance stayed hard.

**Fix.** In every format a store may charge in them, but ends them no fuller than its last known level and its inflow allow. What it cannot give back it writes off,
at ten typical prices that nobody pays. Were that free, a solver could as well write off water that exists. Least and final levels give way in such a run.

**Test.** `tests/adapter/test_passed_periods.py`, in seven forms. The storage unit's peak was an expected failure. The original case passes on a real cluster.

**Cost and limits.** A write-off can set negative prices in the hours that have passed.
