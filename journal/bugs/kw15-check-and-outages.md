# KW15: `check` judged a result as if nothing had tripped

**Found by** a reading of the manual, which had it as a limit.

**How it showed.** A right result was called invalid, since its tripped unit broke `must_run` and its ramp. One that ran a unit during its outage was called valid.

**Cause.** Recorded outages are in the service's stores, and `check` reads only folders.

**Fix.** A worker notes in each plan, under `x-outages`, the recorded outages and closed ties that its run had. `check` applies those, and names them, since it must take the plan's word for them. The tests' own judges do not. To fetch the outages while writing the folder was rejected, because a gateway keeps a plan's inputs only for 200 versions. A plan from an earlier release has no note, and is judged as before.

**Test.** `test_a_result_is_checked_under_its_recorded_outages`.

**Cost.** A worker decodes a file that has recorded outages once more in each run. That was not timed.
