# H1004: a folder's own measurement conflicted with later ones

**State:** fixed.

**Found by** an independent test of the real state.

**How it showed.** If a folder's file had `measured`, any load of it after `revise` had measured something was a
conflict.

**Cause.** Measurements were left out of the comparison only for a folder that had none.

**Fix.** A load's record has a digest of the folder's measurements, and one of the result without any. While the first
is unchanged, they are left out of the comparison, and out of the file that is loaded. To state them again would undo a
correction or a withdrawal.

**Test.** `TestAFoldersOwnMeasurementNeitherConflictsWithLaterOnesNorUndoesThem`, and
`test_a_folder_with_a_measurement_loads_after_later_ones`.

**Cost.** A folder that changes some of its measurements is compared as before, and so is one that was last loaded by an
earlier release.
