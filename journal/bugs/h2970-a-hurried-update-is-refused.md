# H2970: a hurried update that would shed for a level was refused

**State:** fixed.

**Found by** a second reader of the changed tests.

**How it showed.** Three cases that had demanded a schedule without shedding were given later deadlines, or dropped. At a second a
round, an update behind a congested line was refused with 22 s or 40 s, and one beside a program with 50 s.

**Cause.** The safe step took about 20 rounds, and [was deleted](../load-before-levels.md), since it was only a higher price and could shed too. The two steps that
remain need about 45.

**Fix.** A run without time for both takes one step in which every area's cap is zero. Its agreement counts only if no plan sheds, since some
engines cannot be told a cap. If the areas prove that load must be shed, the run goes on to the two steps. The four cases are published after 19, 19, 21 and 36 s.

**Cost.** Such a version may run a unit that is dearer than shedding ([W3202](w3202-hurried-update-shuns-cheaper-shedding.md)), and so
[has no bound](w3200-hurried-update-had-a-false-bound.md). A hurried update that must shed is still refused, and
[needs a later deadline than before](h3201-hurried-update-that-must-shed.md).

**Test.** `test_a_neighbours_store_relieves_a_line_in_a_great_hurry`, `test_a_program_sheds_nothing_for_a_level_in_a_great_hurry`,
`test_a_hurried_run_that_must_shed_never_does_so_for_a_level` and `TestWithoutTimeForBothStepsAllSheddingIsForbidden`.
