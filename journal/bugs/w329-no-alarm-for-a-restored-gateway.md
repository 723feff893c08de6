# W329: a restored gateway raised no alarm

**Found by** an independent test of the operator's tools. After a gateway's restore nothing could publish, yet neither
page had RESTORED, and a unit that then tripped raised nothing.

**Cause.** Both pages read only the coordinator's flag. `gateway.Changes` reported files that it could not compare as
unchanged, and the page skipped every check if the plan was lost.

**Fix.** Both pages raise RESTORED for a gateway too. The gateway sets `incomparable` if it has lost a version's files,
which raises UNCHECKED. Without the plan, that alarm is red and names every unit that is out. NO PLAN needs only the
schedule. The control room has one state for each area, so a restored area without a worker is first shown as lacking
that.

**Tests.** In `tests/page/test_alarms.py`: `test_a_restored_gateway_is_an_alarm_on_both_pages`.
