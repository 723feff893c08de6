# W29: a refusal called an area with a surplus short

**State:** fixed.

**How it showed.** An area's demand fell by 40%, below what its units could come down to. The run was rightly refused, but its reason and `tieline answered` said that the area was short.
A dispatcher would have looked for more power.

**Cause.** An area reports one bit for each period in which it cannot balance, whichever way. The words took that for a shortage.

**Fix.** They now say that the area is short or in surplus, which is all that the bit tells.

**Test.** `test_a_proof_does_not_take_a_surplus_for_a_shortage`, which failed first. `test_a_proof_names_the_period_in_which_an_engines_area_is_short` expects the new words, as exactly as it did the old.

**Cost.** The reason for a true shortage is less definite. Telling the two apart would need more to leave the area.

**A second reader** reran the review's scripts for W14 and B8, which pass, and accepted the changed test: it still pins the area, the tie and both periods, to the letter.
The sign of the prices cannot make the reason definite. An area that is short at any flows need not drive its prices up, as in that test, and in a congested network a shortage can lower the price at a tie.
