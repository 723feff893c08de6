# H1652: a large mesh confirmed for 44 s

**Found by** a timed run of `case13659_pegase` with N-1, which made 166 calls to confirm where others make 16. **State:** two causes are fixed. That run itself was never repeated.

**How it showed.** Rehearsals of that grid on another day, and of `case20758_epigrids` with N-1, showed the same. If one area's first plan missed, the pump took over, at 3 to 10 s a round.

**Causes.**

1. Firming ended 0.1 MW from the targets, and relied on a margin of 0.2 MW on the lines. A line whose price is over 30 typical ones has used that up. Its area then missed its targets by up to 0.2 MW, to end an overload of under a kW.
2. Firming accepts plans that meet within 0.05 MW, but the pump asked for 0.001 MW. Its mismatch went 0.38, 0.27, 0.049, 0.016, 0.004 and 0.001 MW, and the last three rounds saved 3 in 17 million. It gives up after twelve rounds, which are 168 calls among fourteen areas.

**Fix.** Firming goes on to 0.02 MW, and the pump accepts what firming does. Both grids then confirmed in one round.

**What failed.** Thirty times the premium left the same miss. So did a pump that ignores a shortfall which the validator has accepted.

**Test.** `TestThePumpOfALargeMeshEndsAtTheMismatchThatFirmingAccepts`. The first cause shows only in those rehearsals.

**Cost.** Firming took 30 rounds in place of 18 in `case13659_pegase`, or 4 s more. The ends of a tie may differ by 0.05 MW after the pump too, where 0.5 MW is promised.
