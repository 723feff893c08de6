# H3060: the pump drifts apart in a large mesh

**Found by** a rehearsal of `case13659_pegase` with N-1, seed 300001. **State:** open, but [no longer reached](h1652-a-pump-for-kilowatts.md) there.

**How it showed.** The first plans missed by 0.09 MW. After eleven rounds of the pump they missed by 0.88 MW, and nearly every area was asked in each. An attempt to prove that no agreement exists took another 39 s. We stopped it after 110 simulated seconds of that.

**Cause.** Not established. The pump holds market flows by a tenth of the premium, and moves the flows on all ties to restore the loop law. That may make more misses than it mends.

**Tried.** To ignore shortfalls in valid plans changed nothing. To go back to firming in place of the pump was not tried.

**Test.** None. With `Firm.NearMW` at 0.1, that study showed it in four rehearsals of four.
