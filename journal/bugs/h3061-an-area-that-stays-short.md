# H3061: no agreement on `case10192_epigrids` with N-1

**Found by** a rehearsal of that grid in 16 areas, on 1 January with seed 300006. **State:** open. Nothing was tried.

**How it showed.** Pricing ended after 60 rounds with some prices still rising. One area fell short during the descent, and stayed so through 80 rounds of firming and ten of the pump. We stopped it after 190 simulated seconds.
The descent from before [this change](../rounding-at-the-equilibrium.md) did the same until we stopped it at 140 s.

**Cause.** Not known. A central heuristic still overloaded lines by 350 MW in all when it was stopped after 470 s, so the imported study may have no schedule. It should then be refused with a reason.

**Test.** None. `tests/untested-issues.toml` has the command.
