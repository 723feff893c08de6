# B34: `central --relax --out` reported success and wrote nothing

**State:** fixed.

**How it showed.** The command ended with status 0, and any earlier result in the folder stayed, to be taken for the new one.

**Cause.** A relaxation gives a bound and no plans, since its commitments are fractional. `--out` was passed over in silence.

**Fix.** The two options together are bad input, and nothing is solved.

**Test.** `test_a_relaxation_has_no_result_to_write`, which failed first.

**Cost.** A script that gave both must drop `--out`.

**A second reader** ran the command with both options, which exited 2 and wrote nothing, and with `--relax` alone, which exited 0.
