# L21: a new result deleted a user's copy of a plan

**State:** fixed.

**How it showed.** A plan was copied to `dispatch/northmarch-approved.json`. The next `--out` to that folder deleted the copy.

**Cause.** Any file there with a `version` and an `area` counted as a plan of the old result.

**Fix.** A file is the old result's only if it also has its area's name.

**Test.** `test_a_copy_of_a_plan_under_another_name_stays`, whose four cases failed first.

**Cost.** `tieline check` reads every file in `dispatch/` as a plan, so it names such a copy until that is moved.

**A second reader** wrote results with three areas and then two to one folder. The third plan went, and `check` passed. With a copy there, `check` named it as an unknown plan, as it does any other file.
