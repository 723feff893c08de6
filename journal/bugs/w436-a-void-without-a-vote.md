# W436: an area named an old version just after a restore had passed a number over

**Found by** the simulator, in seed 8 of its timetables, before any release had the fault.

**How it showed.** An area that had not voted gave version 1 as the latest, after a client had seen the repeat of it as version 3.

**Cause.** [KS3's fix](ks3-a-hidden-vote.md). Until then a number became void only if every intact area awaited it, and so was not answering alone. We had not seen that the rule served that purpose too.

**Fix.** The coordinator stores the number, and asks the areas once more with it. Each stores it before it replies, and does not answer alone until it has that number. A restore that makes a number void takes one more term.

**Test.** `TestAnAreaThatHadNotVotedDoesNotAnswerAloneOnceARestoreHasPassedANumberOver`, which failed first.
