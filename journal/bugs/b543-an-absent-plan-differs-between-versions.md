# B543: two missed versions differ in a kept period, on the same files

**State:** closed. The check was wrong, and the product is unchanged.

**Found by** `make faults-absent-day` at 90114039, on six cores. Every other promise held.

**How it showed.** In three of 290 versions, the absent area's plan differed from that of the version before, in the one period that had since begun. In one of them only its prices did.
Each time both versions had gone on without the area, which had the same new files in both.

**Cause.** That record is gone, so it was traced in a new one, at 3c8f91ec. The area was cut off throughout.

| Second | Event |
|---|---|
| 13.87 | The area's forecast is revised. A unit must now give 141.575 MW in period 5, and not 140.575. |
| 15.20 | Version 9 commits, and opens period 5. |
| 16.00 | Period 5 begins. |
| 16.26 | The gateway still says that it is planning, so the plan in force is the old one. |
| 16.45 | Version 10 commits, and keeps period 5. |
| 16.46 | The gateway has its new plan. |

Version 9 has 141.575 MW, since a missed version gets the plan for the files of its time. Version 10 keeps that, and says under `followed` that the area gave 140.575, which is true.
The manual promises both: a version that "opens periods that had passed when your area planned again" gets a plan of its own, which was never followed.
The check asked instead whether the period had begun when the *version* was decided. To pass it, version 10 would have had to state a false past, which was [W415](w415-a-late-plan-rewrote-the-past.md).
A plan has no prices before its first open period, which would explain the case in which only they differed.

**Fix.** The check also accepts two plans if the gateway had never said, before that period began, that it had a plan for those files. It must have answered within the last 2 s, or still be planning when it next does.
The dispatch of earlier periods must agree in any case. Prices are not compared then, since each plan has its own.
A first form took any last word of "planning", however old and for whichever files. A second reader found that too wide.

**Test.** `TestAnAbsentAreaStaysOnItsOldPlanOnlyIfItsNewOneCameLate`.

**Cost.** The check hears from each replica once a second. It would miss a plan that was ready within that second before its period, and was then wrongly passed over.
It also believes a gateway that says that it is planning. The case in which only prices differed is inferred, and was not traced.
