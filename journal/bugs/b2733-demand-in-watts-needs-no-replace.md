# B2733: eight hours of demand in watts needed no `--replace`

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** They were a million times the file's mean.

**Cause.** Part of a day was questioned only between 300 and 3,000 times.

**Fix.** The upper bound is gone.

**Test.** A case of `test_a_tenfold_day_or_a_thousandfold_part_of_one_is_not_taken_unasked`.
