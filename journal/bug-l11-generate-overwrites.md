# L11: `tieline generate` overwrote a hand-written study

**State:** fixed.

**How it showed.** It replaced `grid.json`, deleted the scenario `tie-outage` with its notes, and exited 0.

**Cause.** It assumed that whatever was in the folder had been generated.

**Fix.** The digests of the generated files are kept in `.generated`. If any file that would be replaced or deleted has
another, the command exits 2 and names it. The importers write their studies in the same way.

**Test.** `test_what_a_person_has_written_is_never_replaced`.

**Cost.** A study that an earlier build generated can be replaced only by the same files, or after deleting it.
