# B8: with nine ties a small shortage was never proved

**State:** fixed.

**How it showed.** A lack of 3 MW was proved across eight ties. Across nine the run used its whole time, and named no period.

**Cause.** The feasibility stage was skipped in any area with nine ties, because a real network's relaxations take minutes to agree exactly.

**Fix.** It now only waits for a second failed attempt there, and only if rounds are dear.

**Test.** `test_a_small_shortage_is_proved_across_many_ties`.

**Cost.** A feasible run on a real network whose attempts fail spends up to 40 rounds on the question, once.
