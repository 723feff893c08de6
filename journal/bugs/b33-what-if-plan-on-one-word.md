# B33: One replica's word dropped or exchanged an area's plan for a what-if

**State:** fixed.

**How it showed.** `TestSchedulesWithALyingReplica` excused a missing plan for an evaluated what-if ([T4](t4-blind-spots.md)). Without that excuse, seed 277 failed: the client was told
that the what-if had been evaluated, and an area had lost its plan for good. A liar could also name an earlier plan of the same run, which the area then served as the result.

**Cause.** Since [S4](s4-messages-to-a-gateway.md), a prepared plan is dropped only on a majority's word. A what-if's plans are stored elsewhere, and were overlooked.

**Fix.** An ending that would drop such a plan needs a majority that gives exactly the same ending. One that keeps the area's only plan needs none, so the usual what-if costs nothing more.
Until it is confirmed, a read of the plan is unavailable, and does not say that there is none.

**Tests.** `TestOneReplicasWordDropsNoPlanOfAWhatIf` and the simulator without its excuse. Both failed first.

**Cost.** One more inquiry, of at most a second, for a what-if that is refused after the area's vote or has several votes. A gateway that reaches only a minority keeps such a run until it reaches more.

**Limits.** A liar can still make an area leave a run before its vote, or before a second one. That run then ends without a result.
No promise covers that. The coordinator [is trusted to decide truthfully](../../docs/guarantees.md), and a leader that lies could as well refuse the run. Nothing is published or lost.

**A second reader** only read the fix, and found no fault. A vote that is stored between the reading and the write stops that write, since a what-if's vote also sets the key on which it depends.
