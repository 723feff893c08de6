# B8: with nine ties a small shortage was never proved

**State:** fixed.

**How it showed.** A lack of 3 MW was proved across eight ties. Across nine the run used its whole time, and named no period.

**Cause.** The feasibility stage was skipped in any area with nine ties, because a real network's relaxations take minutes to agree exactly.

**Fix.** It now only waits for a second failed attempt there, and only if rounds are dear. It was skipped beside a slow area
and among engines too, which cannot take its rounds. There one proof is now tried, along the periods and ties on which the pump could not close the mismatch.

**Test.** `test_a_small_shortage_is_proved`.

**Cost.** A feasible run on a real network whose attempts fail spends up to 40 rounds on the question, once. Beside a slow area it spends one call.
That one guess can miss, and a run that is short of time spends its last calls on another attempt instead. It is then refused at its deadline,
as the test's study is with its importer at 40 s, the other area at 2 s and 900 s in all.
