# H2909: an ended outage could not be taken back in a study without times

**State:** fixed.

**Found by** an independent test of the replay.

**How it showed.** `--over --from 0 --until 0` said "has no outage", and the time out counted for the rest of the day.

**Cause.** Such a study keeps ended outages outside the file, where the client did not see them.

**Fix.** `GetArea` lists them, and the gateway applies a withdrawal or a new end to them.

**Test.** `test_an_ended_outage_is_taken_back_in_a_study_without_times`, and
`TestWithoutTimesADroppedOutageIsKeptApartFromTheFile`.
