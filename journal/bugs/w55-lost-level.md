# W55: A model file's store came back empty

**State:** fixed, by letting the file declare its stores. The last section has that.

**How it showed.** An independent tester of the clients and connectors found it, without any fault. A lake of 200 MWh was added to an LP model during the day, or left out for one run, or had its level renamed.
The next intraday version made those 200 MWh from gas, and claimed a gap bound of 0. It is case (d) of [W9](w9-pypsa-plans.md), which had been fixed for PyPSA alone.

**Cause.** A plan has zeros for whatever its model lacked. The level was fixed at that zero, and the equation with its initial level was dropped, as one of the past.

**Fix.** Such a run is refused as bad input, with the variable's name and the remedy (`adapter/model_file/lost_level.py`). The level cannot be worked out instead, since a model file does not say what a store did while it was missing.
To reject every past that no plan has would also reject a unit that is added or repaired, for which zero is the truth. So the rule is for a continuous variable that an equation carries into the open periods, and whose own past equations contradict the zero.

**Tests.** `tests/adapter/test_lost_levels.py`. Its first test failed in all three cases before the fix. The others show what is still accepted.

**Cost.** An operator who changes a store during the day must state its level. So must one who revises the past inflow of a store that has been empty and idle ever since.

**Limits.** The rule does not see a level that is carried by inequalities alone, or a commitment that is renamed. Both count as zero, as the documents now say.

**A second reader** tried other forms of a store on a real cluster, at 80f7596d, and broke the rule both ways. Three stores still came back empty, with a gap bound of 0: an added one whose initial
level is a bound, an added one with separate opening and closing levels, and a returning one whose change stands in the power balance. Two valid models that 5489f1a plans were refused: a repaired unit
whose ramp is an equation, as for ramping costs, and an empty battery that is added to the power balance while a past demand is revised.

**The rule was then widened.** For a new store, a past bound that excludes zero counts too, and so do the equations of an opening level that is linked to it. For one that comes back, so does the broken equation in which its level vanished.
A balance of power that is only broken by a revised demand no longer counts. `test_however_the_model_gives_the_level` and `test_a_store_may_stand_in_the_balance_of_power` failed before, and nine of the reader's ten cases now pass.

**What is left.** A unit whose ramp is an equation has the shape of a store, and a store that inequalities carry has that of a ramp. Zero is right for the one and wrong for the other, and a model file does not say which it is.
So the first is refused, with a remedy, where 5489f1a planned it, and the second still counts as empty. To refuse both would refuse every repaired unit that has a ramp. The fix stays, since a silent wrong plan is the worse bug. Each case has an expected failure.

**A third reader** found two valid models that the wider rule refused on a real cluster, at 0a3ec2df, and the earlier rule planned. One had its inflow revised for the period in which its lake ran dry. The other had an added unit
with a minimum and a running total of its fuel. The rule was narrowed for both, and at b5760b04 both were planned, and the second reader's ten cases ended as before.

**A fourth reader** found that the narrowing let two returning stores come back empty, with a gap bound of 0, twice in two tries on a real cluster. One stood in the balance of a bus without a tie, and the other's plant had run on its river meanwhile.
The equation now counts too if it holds without the store (`test_a_store_may_come_back_to_a_plant_that_ran_on_its_river`). At d02f3475 both were refused on a real cluster. That reader suggested the rule, so has not judged it independently.

**A fifth reader** found that both of those stores still come back empty, with a gap bound of 0, if the file that brings them back also revises the demand or inflow of the period in which they vanished, by 1 MW. That happened twice in two tries on a real cluster at 62a64af9.
The equation then holds neither with the store nor without it. 4c4ef3d7 had no such check at all. Without the revision the river's store was refused, and two stores that were never left out were planned in spite of one.

That last case is open, with an expected failure. Its past is also that of a store which ran dry, and whose inflow was revised by more.

## Declared stores

Five readers showed that the matrix cannot say whether a series is a level. Two facts were missing, and both are now recorded instead of guessed.

- **Which series are levels.** The area's file lists them in `stores`. A run is refused exactly when it needs an unfollowed past value of one. The old guess only logs a warning about the others.
- **Which zeros were never planned.** A plan marks the periods in which its model lacked a series that it once had, under `history/lacked/`. That settles the store which comes back with a revised inflow.

Without `stores`, the choices were to warn and go on, which empties a store by default, or to refuse every unfollowed series, which refuses every repaired unit that has a ramp.
We refuse what could be a level: what the old guess finds, and a series that shares a carrying row with another continuous one, if it came back or the row is an inequality. A plain ramp still starts from zero.

**Cost.** In a file without `stores`, a returning or added unit whose ramp row also has its reserve is refused until the file has the list, which may be empty. The error says so.
Plans from before this change have no marks, so for them a returning store is found only by the old guess. The three expected failures are now ordinary tests.
