# B626: the check of bounds gave its rival a past that the area had not followed

**State:** fixed.

**Found by** a short fault run with `--absent --events`.

**How it showed.** *Bounded* said that 2,388 could be saved on a version whose bound was 1,929. It was the first roll after an area's return, and that area's plan had an empty `followed`.

**Cause.** The rival continued the version before, in which a unit had rested for nine periods. The area had followed another plan, and its unit had rested for eight. So the rival could start it a period earlier.

**Fix.** If a plan has `followed`, the rival continues that plan's own past, as the manual says that the run does. On the same record the rival is valid, and saves 27.
The check of proofs still starts from the published past, since a refused run has no plan.

**Test.** `test_a_rival_starts_where_an_area_that_was_cut_off_did` fails without the fix, and shows that a false bound is still caught.

**Cost.** None to the product: only a check changed.
