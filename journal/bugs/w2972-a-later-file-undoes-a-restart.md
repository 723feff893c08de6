# W2972: a longer minimum down time undid a restart that had happened

**Found by** a second reader of the changed tests, in the worker's code.

**How it showed.** A unit was out in period 1 and restarted, and a version had it at 300 MW in period 6. A new file then raised its minimum
down time from 3 to 10. The run from period 7 took it for off, and gave it 0 MW, although it ramps by 100 MW.

**Cause.** The replay followed kept periods with the file in force.

**Fix.** A plan keeps [the data that each period was planned with](../data-of-the-past.md), for units, links and stores.

**Test.** `test_a_longer_minimum_down_time_does_not_undo_a_restart`. A third of the random histories now revise minimum times, ramps, capacities
and inflows, and the chains' judge has the new rule.
