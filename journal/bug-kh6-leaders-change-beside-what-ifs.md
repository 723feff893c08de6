# KH6: gateways keep changing their leaders beside many what-ifs (open)

**Found by** [a run on 1,023 nodes](thousand-nodes.md).

**How it showed.** Beside 40 what-ifs, at 80 ms and 1% loss, 53 of 60 gateways handed over 610 times in 24 minutes. Rounds went from 0.7 s to over 3 s.

**Cause.** Probes may queue behind orders. That has not been shown.

**Fix.** None has been tried.

**Test.** None in the suite. `python -m bench at-scale` showed it with seed 49000.
