# H2970: a hurried update that would shed for a level was refused

**State:** open. One fix was undone.

**Found by** a second reader of the changed tests.

**How it showed.** Three cases that had demanded a schedule without shedding were given later deadlines, or dropped. At a second a
round, an update behind a congested line was refused with 22 s or 40 s, and one beside a program with 50 s.

**Cause.** The safe step took about 20 rounds, and [was deleted](../load-before-levels.md), since it was only a higher price and could shed too. The two steps that
remain need about 45.

**Tried.** In b93d5962, a run without time for both took one step in which every area's cap was zero. If the areas proved that load must be shed, it went on to the two steps.
The four cases were published after 19, 19, 21 and 36 s. But the step had to be chosen by the time alone, and the two usual ones take from 20 to over 42 rounds. An independent test then found
[a false bound](w3200-hurried-update-had-a-false-bound.md), [a schedule that was 54% dear](w3202-hurried-update-shuns-cheaper-shedding.md) and [new refusals](h3201-hurried-update-that-must-shed.md), all where the two steps would have fitted.
A wrong answer is worse than a refusal, so it was undone.

**Not tried.** Keeping such an agreement in reserve while the two steps go on needs no threshold. But each step starts over, so the areas would have to keep an earlier step's plans.

**Test.** `test_a_neighbours_store_relieves_a_line_in_a_great_hurry` and `test_a_program_sheds_nothing_for_a_level_in_a_great_hurry` are expected to fail.
