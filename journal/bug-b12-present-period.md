# B12: The timetable rolled the horizon before midnight

**State:** fixed.

A slot's horizon began at the midnight before its first open period, or before its gate. For the last slots of a day without a gate,
and for a gate at or just after midnight, that midnight was still ahead. The latest version then lacked the present period.

A horizon now never begins after its slot opens. It begins at the midnight before, and is rolled in the next day's first slots. If a horizon
from that midnight would not reach the periods that the slot is for, it begins with the present period. That needs a horizon of one day, or a
day-ahead slot across midnight with no intraday slots. We chose that over rejecting such timetables, which would have stopped stored ones.

**Test:** `TestTheLatestVersionAlwaysHasThePresentPeriod`.

**Cost.** With a gate at midnight, the day-ahead run brings in the day that begins then, and no longer the one after as well. In the two cases above,
a horizon does not begin at midnight. The series of a file without a `start` begin with it, as they do after any `--start`, and so are early for those versions.
