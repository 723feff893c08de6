# B613: nothing said that `ListRuns` leaves out archived runs

**Found by** an independent test of the archive, as a lead. **State:** the manual is corrected, and the behaviour is unchanged.

**How it showed.** The manual says that every version's run is kept, but paging through `ListRuns` passes over those of archived versions.

**Cause.** The list is of the store's keys. An archive is read by key only.

**Fix.** The manual, the API's reference and the help of `tieline runs` say so. `GetRun` still reads such a run. To list the archive would make every list of recent runs depend on it.

**Test.** `TestArchivedVersionsAndTheirRunsStayReadable` now also checks the list.

**Cost.** None: only texts changed.
