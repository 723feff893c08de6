# W39: `import-matpower` misread files without a word

**State:** fixed.

**How it showed.** A line that converts the loads from kW was ignored, and the command succeeded. A table in a comment was read in place of the real one. A `];` in a comment ended a table early,
and two rows on one line became one. Dispatchable loads were left out with no remark, and a generator without an upper limit ended in a traceback.

**Cause.** A MATPOWER file is a program. The library that read it takes the first text that looks like a table, even in a comment, and passes over all the rest.

**Fix.** `generate/public/tables.py` reads the tables by MATLAB's rules for comments, rows and continued lines, and rejects any other assignment to them, with its line.
Numbers that are not finite, repeated buses and malformed cost curves are rejected with their table. Dispatchable loads get a remark.

**Tests.** `test_a_bad_case_is_named`, `test_comments_and_layout_do_not_change_a_case` and `test_a_dispatchable_load_is_not_left_out_in_silence`. Each new case failed first.

**Cost.** A case with code that changes its tables must be saved by MATPOWER first, even if that code would not run.

**A second reader** found code that was still ignored in silence: a change whose indices have a comparison, such as `mpc.gen(mpc.gen(:, 1) == 1, 8) = 0`, a call with two results,
a field named by a string, and a table after `if` or `return`. All are now rejected, with six more cases of `test_a_bad_case_is_named`, which failed first.

**A third reader** read the cases under 1.5 MB that come with MATPOWER 8.1. Those corrections turned away none that had been read before. Its distribution cases, which convert their units in code or have formulas, are still rejected.

## Tests that no longer exist

- `test_a_dispatchable_load_is_not_left_out_in_silence` has given way to `test_nothing_is_simplified_in_silence`.
