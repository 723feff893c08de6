# W2722: one quarter's number was taken for its whole hour

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** A table of quarter-hours had demand in the first quarter alone, in an hourly study.

**Cause.** As for [W2721](w2721-one-hour-limits-only-its-first-quarter.md).

**Fix.** Where its own column shows no length, a row lasts for the table's usual step, so the hour is rejected as partly filled.

**Test.** That of [W2720](w2720-blank-rows-hide-counting-from-one.md).
