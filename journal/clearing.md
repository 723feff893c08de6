# Ramps, loops and open borders

Figures are from rehearsals of full-size tuning studies, ten of each kind unless it says otherwise.

## The clearing keeps the ties' ramps

**Problem.** The coordinator cleared each period by itself and left the ramps to the areas. Its targets could break a ramp, and
an area's price on a tie included that ramp's rent. An engine that knows nothing of ramps cannot work so. Beside a price spike
the bounds were loose too, above all with a slow area.

**Options.** Each cell has the mean and the worst `gap_bound`, in per cent of the cost, and then the mean number of rounds.

| | Ramps left to the areas | In the clearing | In the clearing, and areas report prices without the rent |
|---|---|---|---|
| Ordinary | 0.020, 0.058; 25.5 | 0.017, 0.043; 24.4 | 0.018, 0.045; 25.3 |
| Scarce | 0.043, 0.156; 51 | 0.038, 0.125; 48 | 0.034, 0.111; 52 |
| Scarce, one area slow | 0.273, 0.811; 48 | 0.294, 1.645; 48 | **0.131, 0.289**; 51 |
| The same, intraday | 0.144, 0.718; 35 | 0.066, 0.262; 33 | **0.055, 0.135**; 38 |

We took the last. Ramps in the clearing alone are not enough, because the area and the clearing then share one rent in no particular
way, and one run with a slow area took 785 s. Now a ramp is treated as a limit always was: the area reports the price at its
bus, and the clearing alone prices the tie. We had hoped for fewer rounds, and there are none. Solar days were no different within their noise.

**How.** An active-set method over all periods would lose the structure that makes one period cheap. We already had exact solvers for
one period with all ties, and for one tie with all periods, so `clearOverRamps` is ADMM between those. It starts from the last clearing's flows and
from the prices at them, so it needs no state and is exact once the run has come to rest. On random curves with a ramp on every third
tie, six to eight steps brought the flows within 0.2% of the optimum, and an accuracy of 1e-9 took 28 to 62.
