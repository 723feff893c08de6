# H383: two engines with twins refuse a feasible hour

**State:** open. a60cfe41 has it too.

**Found by** an independent test of the stopping rule, on a cluster.

**How it showed.** A study of one hour and six units was refused at its deadline of 90 s, though any flow from 5 to 25 MW is feasible. The built-in solver commits it.

**Cause.** Not found. The fixes of [H382](bug-h382-sketches-alone.md) and [W381](bug-w381-twins-in-every-area.md) do not mend it, and no other was tried.

**Test.** `test_an_hour_with_few_feasible_flows_is_agreed` is expected to fail.
