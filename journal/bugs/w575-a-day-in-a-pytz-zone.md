# W575: a zone from pytz gave the wrong delivery day

**Found by** an independent test of the exports. **State:** fixed.

**How it showed.** `Client.day` with pytz's Europe/Madrid began 2 July at 00:15Z, where 22:00Z of the day before is right.

**Cause.** A pytz zone that is attached to a time stands for local mean time.

**Fix.** The day's first minute is found by converting from UTC, which every kind of zone does right.

**Test.** `test_a_day_begins_at_midnight_in_any_kind_of_zone` failed first.

**Cost.** No format changed. Its time was not measured.
