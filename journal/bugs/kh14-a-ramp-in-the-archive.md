# KH14: after a restore, a run from period 0 needed the archive

**State:** open for a version from before protocol 6, and otherwise fixed.

**Found by** a reading of [the migration](../migration.md).

**How it showed.** A run had gone back to an archived version, and a restore rebuilt the version that it made. While the archive was out of reach, runs from period 0 were refused.

**Cause.** The flows before a rebuilt version's horizon were looked up in the version that it continued.

**Fix.** A version whose run went back has them in [its seal](kb1-sealed-shadow-prices.md), at about 20 bytes for each tie beside its names. One from before the upgrade still needs the archive: its seal is signed, and the areas would need a new message to give those flows.

**Test.** `TestARunFromPeriodZeroOfARebuiltVersionNeedsNoArchive`. It used to erase the record by hand. It now makes a real restore, and failed first in that form too.
The first form is `TestARunFromPeriodZeroNeedsNoArchiveForAVersionWithoutItsCarriedFlows`, which is expected to fail.
