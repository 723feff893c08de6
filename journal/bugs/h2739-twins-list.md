# H2739: a twin's list blocked tomorrow's forecast

**Found by** an independent test of the clients and connectors.

**How it showed.** Every table that added periods was rejected, since a list in the twin was then too short and no column could name it.

**Cause.** The series of a pglib-uc file did not include its twin's. Beside an own format they did, but the twin's `time_periods` stayed.

**Fix.** A twin's series can be named, and grow with the file. A name that fits both means the area's own.

**Test.** `test_a_twins_own_list_grows_with_the_file` and `test_so_does_a_twin_beside_an_own_format`.
