# KB2: a new leader began an area's 15 s again

**Found by** an independent test of standing votes on real processes.

**How it showed.** When a replica of the coordinator was killed, one absence took 31 s to declare.

**Cause.** Silence was counted in the leader's memory.

**Fix.** The leader stores the silence of each area with a standing vote, in steps of 3 s, provided that it hears some other area. The next leader listens for 2 s, and then goes on from there. The time without a leader does not count.

**Tests.** `TestANewLeaderGoesOnCountingAnAreasSilence`.
