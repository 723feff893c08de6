# Measuring the rivals

A rival that is set up badly proves nothing, so the work was in finding each one's best form. The
results are in docs/performance.md. All times are single runs on a busy machine.

## HiGHS alone

We expected the root relaxation to be the obstacle, and interior point to be the cure. On 220 units
the opposite held: dual simplex finished the root in 9 s, and neither IPX nor HiPO had after 18 s.
So small studies get simplex. At full size we began with all three, since simplex had been growing
faster than the size (134 s for 627 units, in plain-model.md).

The first obstacle turned out to be presolve: 1,104 s and 1,918 s, to remove a fifth of the rows or
less. After 11 minutes the simplex run was still repeating the HiPO run's presolve, so we gave its
core to a run without presolve. **Simplex at full size is therefore unmeasured.** No run finished
the root. HiPO needs the package `highspy-extras`, which a plain install lacks.

## mpi-sppy

| Question | Options | Choice |
|---|---|---|
| Which area model? | Write one in Pyomo; use Egret's; copy our matrix | Our matrix, row for row, so that no difference comes from the formulation. |
| How does a run end? | Wait for agreement; fix the flows at their means | Fix them. No run came within 0.5 MW in 40 rounds (1.6 MW at best), so waiting would have scored it "no schedule" everywhere. The mean of two ends keeps a tie's limits and ramps. |
| Integers in the rounds? | Throughout: 0.36% above the central cost in 271 s. In the last fifth: 0.32% in 100 s. Never: 0.22% to 0.39% in about 40 s | Never. |
| rho | Fixed: within 0.45% from 0.01 to 0.3, and 1.4% to 2.9% outside. Its two updaters: 0.22%. Growing by a tenth a round: 0.24% | Growing. The updaters' residuals include the placeholders that stand for other areas' ties, which by our reading would mislead them with twelve areas. We did not measure that. |

Three traps would have made it look worse than it is:

- Its wrapper multiplies every cost by the number of areas, so rho has to be multiplied too.
- The placeholders add a constant to the objective, which loosens a relative gap. We give HiGHS an
  absolute gap, from the area's own cost.
- The final search needs time. Our first trial gave it 10 s and cost 24% too much. The next, with
  25 s and closer flows, cost 0.55% too much.

We guessed that it would handle three full-size fleets in a quarter of an hour, because a round
took 3 s at 170 units an area. At 283 units it took about 8 s. At 787 units it finished two rounds
in 495 s, and a stack sample showed the slowest process inside HiGHS. In case rho was to blame, we
tried again at 0.005 instead of 0.0015. That run spent six minutes on the opening solve, which has no rho.

## The cost of going alone

The gain from trade needs it. A search for each area's best commitment would take minutes and give
an upper bound, which flatters every method. The relaxation takes seconds and gives a lower bound,
which does not. For an area that cannot go alone we considered a value of lost load, but the share
would then measure that value, so there is no share. The generator's areas can all go alone.
