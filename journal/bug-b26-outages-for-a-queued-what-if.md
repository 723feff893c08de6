# B26: A queued what-if ignored outages that had been dropped meanwhile

**State:** fixed. The fault run that showed it has not been repeated at its full length.

**How it showed.** In `make faults-events` at 370d71f, a what-if waited for 103 s, which is three of that run's days. It then had a unit running through outages that had been recorded before its submission.

**Cause.** A what-if stays on its own horizon ([B14](bug-b14-horizon-moved.md)), but takes an area's file only when its turn comes. By then `tieline outage` had dropped every outage that was over before the
latest horizon began. One roll and one such command are enough. Ties were not affected, since a run's grid is stored when it is submitted.

**Fix.** The command keeps a unit's outage until two weeks before that. A deadline is at most a week away, so this covers any horizon that began up to a week before the what-if was submitted.

**Test.** `test_an_outage_stays_while_a_queued_what_if_may_plan_it`, which failed first.

**Cost.** An area's file, and the list of its outages, have up to two weeks more of those that are over. A command of an earlier release still drops them.
