# W231: a day's IEC revision repeated or fell

**Found by** three independent tests: of the clients, the connectors and the disks.

**How it showed.** After a mistaken roll was undone, a day's revisions went 1, 2, 1. Void numbers took a revision back too.

**Cause.** The revision counted the listed versions back to the first that ended before the day. That assumed that horizons only advance, and that no version vanishes.

**Fix.** The count now takes in all that may have changed the day: versions that planned its end, later ones that went back, and void numbers.
To find the versions before a `--back-to` without reading every version, the coordinator records each horizon that is abandoned. A limit on how far back to look would have
missed a roll that was a month out, and reading everything would have made each export depend on the whole archive. Rolls that were undone before the upgrade have no record.

The first attempt listed the abandoned versions without the one that went back from them, and so took them to be in force. The random test found that. The versions in force are now followed link by link.

**Test.** `test_a_receiver_that_keeps_the_highest_revision_has_the_day_in_force`. A void number now counts, so `test_a_days_document_is_revised_through_rolls_and_void_numbers` expects 1, 3, 4 where it had 1, 2, 3.
