# L28: `--over` could turn a recorded outage into one of the file's own

**State:** fixed.

**How it showed.** A file stated a unit's maintenance, and the operator recorded the same hours with `tieline outage`. A later `--over` for a trip of that unit moved the recorded one into the file's `outages`,
and the next file that stated its own outages deleted it. So did `--over --until`, if it gave a trip the times of a stated outage.

**Cause.** After a change, the outages were sorted into stated and recorded ones by their times alone.

**Fix.** Each stated outage takes back at most one, with the same mark. The rest are recorded.

**Tests.** `test_over_leaves_a_recorded_outage_recorded_though_the_file_states_it_too` and the test after it, which failed first.

**Cost.** None.

**A second reader** made about 40,000 random changes to files with stated outages, with and without times. No change added a stated outage, and a plain `--over` never took away a booked one that was both recorded and stated.
