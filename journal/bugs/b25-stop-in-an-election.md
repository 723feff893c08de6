# B25: A replica that stopped in order during an election waited for a dead one

**State:** fixed.

**How it showed.** `make faults-events` at 26765f4 had no commit for two minutes in the story `orderly-restart`. With one of the coordinator's replicas dead, its leader was stopped in order and
started again. It had a witness, and yet waited for the dead replica, so the group answered nothing. Nothing was lost.

**Cause.** A replica that begins to stop is unfit to lead, and for a moment the loop that places the leader could still act on that. It handed over, voted for its successor, and stopped
a few milliseconds later, before it had heard who won. So its [record of the stop](../orderly-restart.md) named no leader, and nothing accounted for the successor's first entry. Any other
election that ended just as a replica stopped had the same effect. The logs show the hand-over and the successor's term. The record itself was not kept, so its content is inferred.

**Fix.** The record also has the member's vote, and a report the witness's. The member and its witnesses are a majority. If they all voted for one of the witnesses, nobody else can have led that term, and
its entries are accounted for as before. The loop no longer hands over once the replica is stopping.

**Tests.** `TestASurvivorRestartsInOrderThoughItStoppedInAnElection`, which failed first for groups of three and five. The simulation of orderly stops uses the new rule: 30,000 schedules had 24,992 restarts on the word
of witnesses, no committed entry replaced and no term with two leaders. The change to the loop has no test of its own, since the first change makes that hand-over harmless.

**Cost.** One more field in the record and in a report. In a group of five the rule needs the witnesses to have been upgraded, and in a group of three only the replica that stops.

**A second reader** found no history that loses a write. The rule needs the votes to be real, and the only vote that a member ever makes up, when it rejoins, is for itself. That never names another member as the winner. Nothing had tested
the half of the rule that refuses, so two tests now do. In `TestAVoteForAWitnessThatLostAccountsForNothing` a member of five has voted for the loser. The rule holds there, and to trust the member's own vote is caught.
`TestStopsInElectionsKeepRaftSafeAndLive` stops members in the middle of rival elections: 15,000 schedules had 405,218 commits, 55,939 bad disks and 18,394 restarts on the word of witnesses, and no loss.
The path of a vote from etcd's log to the record and the report was read, and not run.
