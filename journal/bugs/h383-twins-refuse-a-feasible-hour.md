# H383: two engines with twins refused a feasible hour

**State:** fixed. a60cfe41 has it too.

**Found by** an independent test of the stopping rule, on a cluster.

**How it showed.** A study of one hour and six units was refused at its deadline of 90 s, though any flow from 5 to 25 MW is feasible. The built-in solver commits it.

**Cause.** When the first firm targets failed, the run dropped the twins together with their converged prices. The engines alone then swung for ever, as in [H220](h220-engines-alone.md).

**Fix.** Beside twins that are relaxations, the run [scouts](../scouting.md) before it drops them: 24 times, or once if an engine is slow.

**Test.** `test_an_hour_with_few_feasible_flows_is_agreed`, which was an expected failure.

**Cost.** Where scouting fails too, slow engines begin their own rounds up to seven calls later.
