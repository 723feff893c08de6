# S498: the coordinator can tell when an area's page is open

**State:** open. No fix was built.

**Found by** the authors of [KW12's fix](kw12-what-an-areas-page-missed.md), which caused it.

**How it showed.** The coordinator counts no call of `Review` until a page asks the gateway. That call and `ListReached` carry the number of the version on show, and nothing else.

**Cause.** A gateway fetches [the news](../news-for-an-areas-page.md) on demand.

**A way out.** Every replica of every gateway could ask for the news at a fixed pace, for ever. That alone hides nothing, since a page also asks which limits its version has reached.
Those would have to come with each version, and be stored and archived with it. That is a new format, and the versions that exist would still show.

**Test.** `TestTheCoordinatorCannotTellThatAnAreasPageIsOpen` is expected to fail.
