# W545: a unit that is off in each day's first hour passed for tripped

**Found by** a reading of [H528's fix](h528-a-trip-at-midnight.md), which caused it. **State:** fixed.

**How it showed.** A daily model had `coal_2 = 0` as its opening and `coal_3 <= 0` in its first hour. Coal with a ramp of 50 MW fell from 300 MW to 0 at midnight, and the check passed that.

**Cause.** An opening of 0 and a first maximum of 0 counted as a trip, although the same model had planned the 300 MW.

**Fix.** The maximum must be 0 in every period. Such a model cannot have given the published output, so it is news.

**Cost.** The roll of such a model is refused again, and so is one with a trip of some hours. That is H528, and the lesser bug.

**Test.** `test_a_unit_that_is_off_in_every_days_first_hour_has_not_tripped` failed first.
