# W2408: a daily outage skipped the second day of a horizon

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** With 48 hours, coal ran from 08:00 to 12:00 on the second day.

**Cause.** A daily outage recurred with the horizon's length, and only from the last midnight.

**Fix.** `midnights` gives every day on which an outage can touch the periods in question.

**Test.** `test_a_daily_outage_recurs_on_every_day`.
