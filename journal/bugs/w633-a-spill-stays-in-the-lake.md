# W633: what a lake spilt in its last period stayed in it

**Found by** an independent test of the fix of B532. The roll had been wrong before that. **State:** fixed.

**How it showed.** A model file's lake of 1,500 MWh had balances with `<=`, and its last level as a number. The report showed 1,650, and the next day was committed from that.

**Cause.** The last balance was solved as an equation.

**Fix.** A lake that may spill keeps no more than the bound of its level before, or the stated number if that is higher.
Two independent tests of that found a capacity that one fixed variable states, or one for each period. Those now count too. The number alone would not do: it is only the least that must be left.

**Test.** `test_what_a_full_lake_spills_is_not_in_such_a_level` failed first. The original case gives 1,500.

**Cost.** No format changed. Its time was not measured.
