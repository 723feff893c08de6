# W450: after a lapse, a PyPSA `Store` lost what its river had brought

**Found by** an independent test of the fix of W332, before any release had it.

**How it showed.** 650 of 900 MWh were written off.

**Cause.** A store's inflow was taken for zero.

**Fix.** A store that no planned power can reach has no cap. For any other, the free or forced generators on its own bus are inflow.

**Test.** `test_a_store_keeps_what_its_river_brings_in_those_hours`. The fault was seen on a real cluster, whose case now passes.

**Cost and limits.** A lake with a pump, whose river comes through a link, still has that water capped.
