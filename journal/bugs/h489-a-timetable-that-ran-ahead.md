# H489: the timetable stalled after clocks that were ahead had been corrected

**State:** fixed.

**Found by** an independent test of the fix for [KW14](kw14-clocks-that-are-wrong-alike.md).

**How it showed.** With the coordinator's clocks ahead, slots were rightly refused. After the correction none opened, for as long as the clocks had been ahead, and `status` passed.

**Cause.** The timetable's record says how far it has been followed, and only setting it again took that back.

**Fix.** The leader takes back the slots that are yet to come, and says so in the audit log. Clocks that have just fallen behind look the same from inside the group,
and would erase true slots. So most parties must agree, as for KW14. The leader stops at a slot that has published or still runs, since its roll may have to be undone by a person.
Whenever slots stay used up, `status` fails and says until when.

**Tests.** `TestACoordinatorWhoseClockIsAheadPublishesNoSlotUntilItIsCorrected`, `TestSlotsThatOpenedEarlyAreTakenBackIfMostPartiesSaySo` and `test_a_timetable_that_has_run_ahead_is_an_obstacle`.
The second fails without the fix. In a real cluster whose coordinator had been an hour ahead, the first slot after the correction committed.
