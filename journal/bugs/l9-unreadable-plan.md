# L9: A published plan could not be read back

**State:** fixed.

An engine wrote 1e30 in a series. The validator asked only for finite numbers, but the reader stopped at 1e15. Intraday runs were
then refused. A roll from period 0 swallowed the error, and went on with no past.

The validator now rejects a number above 1e15 in the open periods, and names the series. The reader takes any finite number
in a series, so a plan that an earlier build published can be continued. A base plan that still cannot be read stops any run with times.
Only a run from period 0 in a study without times goes on, because it takes nothing from the past.

**Tests:** `test_a_huge_number_is_rejected_but_can_be_read_if_it_was_published`, `test_a_base_plan_that_cannot_be_read_stops_a_run_with_times`.
**Cost:** an engine that writes infinity as 1e20 or 1e30 in its plan must write a smaller number.

**A second reader** read the fix, and found nothing.

**A third reader** wrote plans with odd names, and read them back. A solver in Python could name a series `1` or `("lake", 1)`, which JSON turned into a string. The past was then under another name, and a plan with
both names could not be read at all. Such a name is now a faulty answer, with a message that says so (`test_a_series_must_be_named_as_it_will_be_read_back`). The interface has always asked for strings.

**Another reader** wrote plans whose series had empty, accented and NumPy names, and one with a null character, and read each back unchanged. A name that is not valid Unicode cannot be written at all, and so cannot be published.
