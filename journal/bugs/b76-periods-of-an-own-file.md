# B76: An own solver's file with a `start` was checked on the wrong periods

**State:** fixed.

**How it showed.** An independent tester of the clients found it, with a PyPSA area and a horizon of 8 periods. `revise` rejected a forecast for the last 5. It stored one of 16 with a gap in the last, and the roll to the next day was then refused.

**Cause.** Such a file was read for one horizon from its own beginning, whatever its length. A pglib-uc file states its length, and is checked on all of it.

**Fix.** Outside a run, the check notes the length of each series that the solver asks `area.series` for, and reads the file again for as many periods as the shortest has. That holds for `load` too.
A file may be shorter than the horizon only if all its series are equally long. A first attempt without that rule accepted one series that had been cut short, which `test_a_bad_file_names_its_field` caught.
A run checks what it did before, so a gap in tomorrow that has already been stored does not stop today's runs.

**Tests.** `tests/adapter/test_timed_own_file.py`, in which the cases of 5 periods and the gap in period 16 failed before the fix.

**Cost.** Outside a run, a solver reads such a file twice, unless it has just one horizon. If it cannot read all the periods within its time limit, the check of the first horizon stands.
A solver that does not use `area.series` is checked as before.

**A second reader** tried other files on a real cluster, at 0a3ec2df. A PyPSA year was checked in 3 s. A file that ends before the horizon does is now stored, as a pglib-uc file is, and its run is refused.
`revise` rejected two files that 5489f1a plans. One was a forecast of 48 periods for an engine that takes at most 24, with a horizon of 8. The other had a gap six hours before the horizon.

**The first of those is mended.** Only the shipped solvers are asked to read beyond a horizon (`test_an_operators_engine_need_not_read_more_than_a_horizon` failed first). The second follows the rule, and is in the changelog.

**A third reader** confirmed what that mend costs, once on a real cluster. For an operator's class that rejects gaps, a forecast with one in period 16 is stored again, and the roll is refused. Just before the mend, `revise` rejected it.
So for such a class that half of the bug is back. The example engine does not look for gaps, and stored it both before and after. The new test has no clock in it, and passed 6 times in 6.

To read all periods refused valid files, and to read one horizon lets a later gap through. Only the class knows which of the two its error means. `test_a_gap_in_the_tomorrow_of_an_operators_engine_is_found` is expected to fail.

**The fix is to do neither.** A class reads the file one horizon at a time, with each series shifted so that a later horizon seems to be the first. It never sees more periods than in a run, nor a later period without a past.
It stops after 10 s, so the far end of a long file may still be left to its run. The expected failure passes, with the gap in four places.
