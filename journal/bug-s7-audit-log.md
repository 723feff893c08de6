# S7: a change could be hidden from the audit log, and a line forged

**State:** fixed.

**How it showed.** A dispatcher closed a tie, and no entry named it. A line break in a name printed as somebody else's entry.

**Cause.** The entry described the request, whose `remove` may hold any text, and was cut at 500 characters. A gateway
logged whatever its caller said about outages. `tieline audit` printed every character as it was.

**Fix.** The entries for ties' outages, units' outages and accepted ties are worked out from the state before and after.
None is cut short. `tieline audit` escapes what cannot be printed.

**Tests.** `test_a_caller_can_neither_hide_a_change_nor_forge_a_line`, and for units the test of [L7](bug-l7-outages-dropped-by-a-load.md).

**Cost.** An entry is now as long as its change. Only a group's own dispatchers or operators can make a long one.

**A second reader** found that a `load` which only reordered the accepted ties made an entry, although nothing had changed.
They are now kept in order (`TestAcceptingTheSameTiesAgainLogsNothing`).
