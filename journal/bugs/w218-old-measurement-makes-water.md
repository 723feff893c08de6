# W218: an old measurement made up water

**Found by** an independent test of published answers.

**How it showed.** A measurement stayed in the file, and a new forecast left out the hours that had passed. The next version drew
750 MWh that did not exist. So did a version that followed one with a spill.

**Cause.** Every run followed the measurement forward again, with today's inflow. Hours that the file lacked got its first inflow,
and spill was ignored.

**Fix.** A measurement that is [on record](../store-account.md) is not counted again. A new one is followed by the published changes of
level, so past inflow is never read from the file.

**Test.** `test_measuring_the_planned_level_changes_nothing_whatever_the_file_says_of_past_inflow`.
