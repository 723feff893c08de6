# W442: needless reserve kept a unit from stopping

**Found by** a reader of the earlier fixes, as a lead.

**How it showed.** A dear unit ran at its minimum, and no reserve was required. When the demand fell, the intraday run could not stop it in its first period.

**Cause.** Reserve is free, so the solver left some on it. In a past period that counts against the shut-down limit.

**Fix.** A plan gives up what is spare wherever that frees a unit to stop, the smallest amounts first.

**Test.** `test_spare_reserve.py`, which failed before. `test_same_in_every_format.py` no longer clears the reserves itself.

**Cost and limits.** Reserve that is needed is not moved to other units. An external program's plans stay as they are.
