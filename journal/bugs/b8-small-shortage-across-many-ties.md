# B8: with nine ties a small shortage was never proved

**State:** fixed.

**How it showed.** A lack of 3 MW was proved across eight ties. Across nine the run used its whole time, and named no period.

**Cause.** The feasibility stage was skipped in any area with nine ties, because a real network's relaxations take minutes to agree exactly.

**Fix.** It now only waits for a second failed attempt there, and only if rounds are dear. It was skipped beside a slow area
and among engines too, which cannot take its rounds. There one proof is now tried, along the periods and ties on which the pump could not close the mismatch.

**Test.** `test_a_small_shortage_is_proved`.

**Cost.** A feasible run on a real network whose attempts fail spends up to 40 rounds on the question, once. Beside a slow area it spends one call.
That guess can miss.

**A second reader** found that the test's 1,800 s hid a failure: with the importer at 40 s, the usual 900 s gave no proof. The guess is now also tried in the middle of an attempt, once
two slow calls in a row have closed nothing, and a network with many ties no longer waits for a second failure before it. The test has 900 s, and two more cases that failed. A feasible run
that stalls so loses one slow call. With nine ties and both areas at 40 s there are only 22 rounds, which end before any proof is tried.

**A third reader** rehearsed five shortages of 1 to 8 MW across 2 to 12 ties, with either side slow or an engine, and each was proved within 610 s. Three studies with only 0.2 to 2 MW to spare all committed.
Six of the eight were restored from their checkpoints before every answer.

**When every area is slow,** none counted as slow, so the guess was never tried. Now any round of over 20 s counts. The guess also took in periods that had been open in the first rounds and were closed since, which spoilt it.
The case with both areas at 40 s is proved after 520 s. Rounds in which only a quick engine is called no longer count, since they cost a feasible run a slow call for nothing.

**At full size** a surplus of 62 MW at a solar noon was still unproved after 220 quick rounds. The guess is now also tried where no area is slow, once five rounds of the pump have closed nothing. It proves that surplus in round 30, and another
in round 26 in place of 114. `test_a_small_surplus_is_proved_in_the_first_attempt` took 87 rounds before. A feasible run that stalls so loses one round.
