# B213: a roll by hand was exported as intraday

**Found by** an independent test of runs and their exports.

**How it showed.** Tomorrow's first document had process A18 if the roll kept some of today.

**Cause.** Any run that kept periods counted as intraday, unless a day-ahead slot had started it.

**Fix.** A day's first document has A01 unless its run kept some of that day. An export without `--day` spans today too, and stays
A18.

**Test.** `test_a_roll_by_hand_is_tomorrows_day_ahead_run`.
