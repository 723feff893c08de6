# H2970: a hurried update that would shed for a level is refused

**State:** open.

**Found by** a second reader of the changed tests.

**How it showed.** Three cases that had demanded a schedule without shedding were given later deadlines, or dropped. At a second a
round, an update behind a congested line is refused with 22 s or 40 s, and one beside a program with 50 s.

**Cause.** The safe step took about 20 rounds, and [has been deleted](../load-before-levels.md), since it could shed too. The two steps that
remain need about 45. A refusal is better than needless shedding, but these studies had right answers in that time.

**Fix.** None yet.

**Test.** `test_a_neighbours_store_relieves_a_line_in_a_great_hurry` and `test_a_program_sheds_nothing_for_a_level_in_a_great_hurry` are expected to fail.
