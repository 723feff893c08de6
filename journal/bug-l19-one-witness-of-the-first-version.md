# L19: A restore from before version 1 waits if only one area remembers it

**State:** open. Nothing is lost, and a person can end the wait.

**How it showed.** In a system of two areas, one gateway was given an empty store, and the coordinator was restored from before version 1 before that store had caught up. It waited with `only northmarch knows of version 1`.

**Cause.** A new store says exactly what one says that has yet to be sent its first run. So the coordinator hears the same as when one area invents version 1 of a system that has none.

**What was weighed.** To believe the one area would let it invent the flows on another's ties. The secret does not help, because the seal was lost with the store. The areas of the first run do not help
even if the backup has them, because that run may never have reached the other area. Only the operator knows that its store has replaced another.

**The way out.** That operator backs up the new store and restores it, which tells the coordinator that it may have forgotten. The message now says so.

**Tests.** `TestTheFirstVersionIsRecoveredThoughItsOtherAreaHasANewStore` shows the wait. `test_a_person_can_settle_a_contradiction_that_holds_up_a_restore` ends it, and finds the version's flows as they were.
