# W54: An area that returned to a local cluster kept its old file

**State:** fixed.

**How it showed.** An independent tester of the operator's tools found it, without any fault. An area was taken out of `grid.json`, its demand was changed in the study, and it was put back. `tieline load` exited 0,
and the next version was planned for the old demand, so that `tieline check` rejected it. A scenario's patch that had been deleted meanwhile stayed in force in the same way.

**Cause.** Each load recorded the digests of the study's present areas alone. A returning area then looked like one whose file or patch its operator had revised, which a load must not undo.

**Fix.** The digests of an area that has left are kept, for its file and for its patches, also when the scenario is deleted.

**Test.** `test_an_area_that_returns_is_given_what_the_study_has_changed_meanwhile`. It failed without the fix, and again with only the file's half of it.

**Cost.** None.

**A second reader** had an area leave a real cluster and return in seven ways: with a scenario deleted, or made again, meanwhile or afterwards, across `down` and `up`, after its operator's revision,
and with its file removed for a while. Each time the run used the right file and patch. An interrupted load was not tried.
