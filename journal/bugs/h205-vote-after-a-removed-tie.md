# H205: a vote missed its roll after a tie's removal

**Found by** an independent test of the core on real processes.

**How it showed.** A roll was refused as "confirmed for other ties", although nothing had changed since the vote.

**Cause.** A removed tie stays, closed, while it has a flow in a kept period. The roll dropped it, and the lists of ties had to be equal.

**Fix.** `frozen.Covers` passes over a closed tie that carries nothing on the run's horizon, and the gateway leaves it out of the plan.

**Tests.** `TestAVoteCoversTheRollThatDropsARemovedTie`.
