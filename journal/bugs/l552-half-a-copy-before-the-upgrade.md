# L552: a half-made `before-upgrade` passed for the old store

**Found by** an independent test of the operator's tools.

**How it showed.** A replica was killed as it began that copy. The runbook's undo then put the empty folder in the place of a lone replica's only store.

**Cause.** The copy was built under its final name.

**Fix.** It is built under another name, and renamed when whole. An earlier copy loses its name before it is deleted. The copies from before a restore are made by the same code.

**Test.** `TestACopyThatIsCutShortDoesNotPassForTheStore`. In the original case there is now no such folder, and the store is untouched.

**Cost.** One more rename and sync, which was not timed.
