# H348: the run after a lapse was refused if the passed hours had needed a store to charge

**Found by** an independent test of the fix of W332, before any release had it.

**How it showed.** A night's surplus, or a morning's peak, had every area told that no agreement exists.

**Cause.** That fix forbade charging in the passed hours, while their balance stayed hard.

**Fix.** A built-in store may charge in them, but ends them no fuller than its last known level and its inflow allow. **Still open:** a surplus that cannot be given back before the present period, and PyPSA's storage units, which have no such cap. The fix of W332 stays, since committing energy that does not exist is worse.

**Test.** `test_a_store_can_still_serve_a_peak_within_those_hours`. W332's test now looks at the level when those hours end, and not in each of them. `test_a_storage_unit_can_serve_a_peak_in_hours_that_have_passed` is expected to fail.
