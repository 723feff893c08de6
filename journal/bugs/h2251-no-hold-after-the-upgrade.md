# H2251: an area with a measured store could not be held after the upgrade

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** Its plan "was confirmed on other files", and its page said OUTDATED, although no file had changed.

**Cause.** A run's copy of the file now has the record of events, and the stored sources were compared with it byte for
byte.

**Fix.** `SameFiles` also accepts sources without that record, if they have the same revision and content. The migration
has a standing vote name its files as runs now get them. Rewriting the sources would have changed what `files --version`
gives.

**Test.** `TestTheRecordOfEventsIsNoRevisionOfTheFiles`.

**Cost.** An area that had planned again under its vote does so once more, which takes a worker.
