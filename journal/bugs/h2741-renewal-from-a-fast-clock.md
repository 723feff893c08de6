# H2741: A renewal from a fast clock replaced working certificates

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** Nodes took up certificates that were not valid yet, and ignored every later renewal.

**Cause.** They took the newest by its starting date, without looking at the time.

**Fix.** A renewal counts only once its term has begun, for its holder and for what `party renew` finds due. A
certificate whose term has not begun gives way to any that has.

**Test.** `TestARenewalFromAFastClockReplacesNoWorkingCertificate`, and its namesake in `test_renewals_in_time.py`.

**Cost.** None.
