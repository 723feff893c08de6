# The day-ahead gate in a time zone

**The problem.** Markets close at a local time, and the timetable knew only UTC. A dispatcher had to set it again twice a year.

| Option | Verdict |
|---|---|
| Local days throughout, with horizons of 47, 48 or 49 periods | The number of periods is fixed by the first run, and is part of every file, warm start and accepted limit. It would have touched all of those for two days a year. |
| 48 periods that end at local midnight | It keeps the shape, and covers the next local day everywhere. But the horizon would roll by 23 or 25 periods, it cannot be aligned in a zone with a half-hour offset, and areas in several zones have no common midnight. |
| Only the gate is local | Chosen. It is one small file, and nothing that crosses a border changes. West of Greenwich a grid needs more than 48 periods to cover the next local day. |

Only the last was built. Go's `time.Date` does not promise which moment it picks for a time that is skipped or comes
twice, so the gate follows the rule of RFC 5545 in code of its own.

A worry was a gate that crosses midnight UTC when the clocks change, as 10:30 in Sydney does. One UTC day then has two gates, and
another has none. A test walks through every slot of a year in five zones, and finds no gap in the schedule: the rule for a failed
day-ahead run already rolls the horizon when its periods run out.
