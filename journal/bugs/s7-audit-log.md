# S7: a change could be hidden from the audit log, and a line forged

**State:** fixed.

**How it showed.** A dispatcher closed a tie, and no entry named it. A line break in a name printed as somebody else's entry.

**Cause.** The entry described the request, whose `remove` may hold any text, and was cut at 500 characters. A gateway
logged whatever its caller said about outages. `tieline audit` printed every character as it was.

**Fix.** The entries for ties' outages, units' outages and accepted ties are worked out from the state before and after.
None is cut short. `tieline audit` escapes what cannot be printed.

**Tests.** `test_a_caller_can_neither_hide_a_change_nor_forge_a_line`, and for units the test of [L7](l7-outages-dropped-by-a-load.md).

**Cost.** An entry is now as long as its change. Only a group's own dispatchers or operators can make a long one.

**A second reader** found that a `load` which only reordered the accepted ties made an entry, although nothing had changed.
They are now kept in order (`TestAcceptingTheSameTiesAgainLogsNothing`).

**A third reader** went through every write to a store, and found three changes that the log hid. Each has a test that failed first.

- A timetable's `--allow-hold`, its good-enough gap, its time to improve and its length of a day were left out (`TestTheAuditLogHasEveryOptionOfATimetable`).
- A gateway followed the coordination service's revocations and moves without an entry (`TestAGatewayLogsTheCardThatItFollows`).
- If a group was down while a partner was expelled and admitted under a new authority with the same serial, the entry did not name that partner.
  A party's own new founding was logged only as the end of the old authority (`TestTheAuditLogShowsANewFounding`).

**A last audit** had a second dispatcher close a tie from the page, at another replica than the one that made the login, with a forged line in `remove`. The log had the true change under that dispatcher's name, and nothing else.
