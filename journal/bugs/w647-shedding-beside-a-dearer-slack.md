# W647: PyPSA's shedding counted as none if it was called ENS, or was not the dearest

**State:** fixed in both forms.

**Found by** an independent test of the fixes of [W625](w625-a-vote-rests-on-an-own-solvers-shedding.md) and W623.

**How it showed.** An area shed 190 of 500 MW, and was told that it shed none.

**Cause.** The rule of names lacked "ens", and asked that no other generator be dearer.

**Fix.** A generator with such a name, or that word, now counts if a MWh from it costs 1,000 or more. So does a model file's variable. The prices of missed levels are as they were.

**Not chosen.** To count by cost alone. In a small currency, gas beside wind at a token cost would pass for shedding, and end votes.

**What remains.** Shedding under any other name, such as `slack`, counts as generation.

**Cost.** None is known.

**Test.** `test_pypsas_shedding_counts_beside_a_dearer_slack` failed first.
