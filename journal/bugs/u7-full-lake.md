# U7: a full lake opened the next day at its least level

**Found by** a second reading of the changed tests.

**How it showed.** A lake of 1,500 MWh that may spill, whose last level was the number 700, opened at 700.

**Cause.** The number became a fixed variable, whatever the row's sense. The test that showed it had been deleted.

**Fix.** In an inequality the number is a lower bound. Nothing in the objective values that level, so each plan then has it raised to what the balance and the last period's capacity allow.

**Test.** `test_what_a_full_lake_spills_is_not_in_such_a_level`, which is back with the statements that a file now needs, and with the next day's opening.
