# L11: `tieline generate` overwrote a hand-written study

**State:** fixed.

**How it showed.** It replaced `grid.json`, deleted the scenario `tie-outage` with its notes, and exited 0.

**Cause.** It assumed that whatever was in the folder had been generated.

**Fix.** The digests of the generated files are kept in `.generated`. If any file that would be replaced or deleted has
another, the command exits 2 and names it. The importers write their studies in the same way.

**Test.** `test_what_a_person_has_written_is_never_replaced`.

**Cost.** A study that an earlier build generated can be replaced only by the same files, or after deleting it.

**A second reader** went through every place that writes or deletes a file, and mended three more. `--out` deleted every
`dispatch/*.json`, and now deletes only plans (`test_a_result_deletes_nothing_but_plans`). A first `up` replaced a `cluster.json`
or `loaded.json` in its folder (`test_a_new_cluster_overwrites_nothing`). Adding an area deleted whatever had that area's folder
names, keys included (`test_adding_an_area_deletes_only_what_an_interrupted_attempt_left`). Both now exit 2, so what an earlier
build left when it was interrupted there must be deleted by hand. A file that an option names, and `schedule.json` and the areas'
plans in a folder that `--out` names, are still replaced, since that is what was asked for.

**A third reader** gave `--out` one folder five times, while an area left and returned, and ran `up` again on a stopped cluster. The folder always had exactly the
version's plans, and nothing was refused.
