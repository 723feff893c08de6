# W13: A returned or expelled area served an old version as the latest

**State:** settled by [a later decision](../what-a-restore-cannot-know.md), which also replaced the tests that were expected to fail.

**How it showed.** (b) An area left, the coordinator was backed up, and the area returned with a new store. After a restore, a version committed without it. An expelled area went on showing its last version.

**Cause.** The backup's grid had the area as gone. An area answers alone because no version can commit without it, and nothing told it otherwise.

**Fix.** A recovery takes back every area of the latest version that does not itself say that it is leaving. A gateway whose certificate the coordinator refuses stores that it may no longer answer alone, until it has
taken part in another version.

**Tests.** `TestARestoredCoordinatorKeepsAnAreaThatHasReturnedSinceTheBackup`, `test_an_expelled_area_is_an_obstacle_and_no_longer_answers_alone`. `TestAnAreaThatIsExpelledWhileItIsCutOffGivesNoOldVersionAsTheLatest` shows what is left.

**What is left.** An area that is cut off sees the same whether or not it has been expelled, and it promises to answer in the one case. A lease would take that promise from every area, and waiting for the area would make expelling useless.

**Cost.** After any refusal of its certificate, a gateway needs the coordinator for the latest version until the next one commits.

**A second reader** reran the tests, and agrees that what is left has no fix while an area that is cut off must answer. No new case was run.

**A third reader** ran (b) with groups of three, and restarted an expelled gateway after a restore of the coordinator. Both were right. But with a backup from *before* the area left, **the restored coordinator waited for ever:**
the area had been a member, no longer said that it was leaving, and had no part in the next version, which counted as a contradiction. An area's own word that it had no part in a version is now enough, as its word that it
is leaving already was. The other members must still confirm the version, and its digest the flows. `TestABackupFromBeforeAnAreaLeftAndReturnedCanBeRestored` failed without that.

**A fourth reader** found three more cases, and fixed each with a test that failed first.

- **A new store held up a restore for ever,** if it had not caught up and the backup still had the area as a member. It also counted as a witness that no later version existed.
  A store that had no part in its last version now says that versions may have committed without it, as one that is leaving does. The first version still needs two witnesses.
  See `TestAnAreaThatHasReturnedWithAnEmptyStoreDoesNotHoldUpARestore` and `TestANewStoreIsNoWitnessThatNothingHasCommitted`.
- **A new store gave an old version as the latest** while it caught up, since it took the versions of the area's earlier store for its own. Only its own vote, or a restore, now makes it a member
  (`TestANewStoreDoesNotAnswerAloneForTheVersionsOfAnEarlierOne`).
- **A gateway that was restored from before `tieline leave`** answered alone again, and gave an old version once it was cut off. A restored member, or one of one replica after its start, now asks whether the grid has it
  as leaving (`TestAnAreaThatIsRestoredFromBeforeItAgreedToLeaveDoesNotAnswerAlone`). That takes one flag in each direction, and holds once the coordinator has been upgraded.

That reader also weighed a lease again: see [the limits that have no fix](../limits-without-a-fix.md#an-area-is-expelled-while-it-is-cut-off).

**A fifth reader** showed that only a member asked that question. An area that agreed to leave before its first vote and was then restored, or whose store was replaced after it had agreed, became a member by its next vote.
It could then be taken out of the grid, and gave an old version as the latest while it was cut off (`TestANewcomerThatHasForgottenThatItAgreedToLeaveDoesNotAnswerAlone` failed in both ways).
Now a store that is no member asks whenever it catches up, and keeps a yes that a majority confirms. An area that has already gone is told no, so that it can return, unless a run that includes it is still open.
That takes one more flag, and a read of the grid for each such inquiry.

**A sixth reader** showed that a store which is replaced before version 1 never asked, since it has nothing to catch up with. It later gave an old version as the latest
(`TestAStoreThatIsReplacedBeforeTheFirstVersionLearnsThatItsAreaAgreedToLeave` failed first). An area now asks before each vote for the first version, which costs that vote one inquiry.
A yes from one replica holds the vote up only until a majority says either yes or no (`TestOneReplicasWordThatTheAreaIsLeavingDoesNotHoldUpItsFirstVote`).

**A seventh reader** found that this last sentence did not hold if the replica said yes and then fell silent. The poll for a yes waited for it until the vote's time was up, though the others had said no.
A poll now ends as soon as too many have dissented (`TestAReplicaThatSaysLeavingAndFallsSilentDoesNotHoldUpTheFirstVote` failed first). By the code, a vote whose inquiry fails is tried again at the next tick.

**An eighth reader** showed that a new store which was catching up still went by the first replica to reply. A false yes made every attempt fail, and its reads too. A false no was believed, and the store never learned that its area
had agreed to leave. The majority that confirms its versions is now asked as well, and if anybody says yes, a majority decides (`TestAMajorityDecidesWhetherANewStoreIsLeaving` failed first in both ways). That costs each of those replicas a read of the grid.
Before version 1 one replica's no is still enough, because a first vote must not need a majority.

**A ninth reader** found that replicas which fail were not counted with those that dissent. So a silent one still held up the poll once a restore had left three replicas of five.
Both now count (`TestReplicasThatAreGoneDoNotLetASilentOneHoldUpAPoll` failed first). Another reader checked, by reading, that the loop always has an answer left to wait for, and ends only when a majority is out of reach.

**A tenth reader** left that false no before version 1 as it is, because no promise covers it. It takes a replica of the coordinator that lies, and [the guarantees](../../docs/guarantees.md) assume that the coordinator is truthful.
An honest replica that is behind or cut off does not answer, since it reads the grid through its group. The checks of a majority are a defence beyond that promise.

## An attempt at what is left

We made a gateway ask the coordinator before every answer about the latest version, and say that it did not know if no reply came. The expelled area then no longer gave its old version.
But every other area that was cut off lost its answer too, although [the guarantees](../../docs/guarantees.md#3-readers-see-whole-versions-and-the-number-never-goes-backwards) promise it one.
`TestAnAreaThatIsCutOff`, `TestAnAreaThatIsCutOffIsNotHeld`, `TestANewAreaAnswersAloneOnlyOnceNoVersionCanLeaveItOut` and `TestTheNewStoreOfAnAreaThatHasReturnedAnswersAloneAgain` failed.

**The attempt was undone, because its bug is the worse one.** Any cut would have left a control room unable to tell which schedule is in force. The present bug needs an area that has been expelled, and so has no part in the later schedules.
A lease is the same attempt once it has run out. No fix is left to try: the gateway has the same disk and hears the same silence whether or not it has been expelled, and must answer in the one case and not in the other.

## Tests that no longer exist

- `TestAnAreaThatIsExpelledWhileItIsCutOffGivesNoOldVersionAsTheLatest` has given way to `TestAnAreaThatIsExpelledWhileItIsCutOffNeverGivesAnOldVersionAsTheLatest`.
