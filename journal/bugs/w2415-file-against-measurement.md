# W2415, W2417: the older of a file and a measurement won

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** After a gap, a unit's measurement from the hour before the horizon lost to a file that was nine hours
older. After a lapse, a file that began after the last plan's end was ignored, unless the horizon began after that end
too.

**Cause.** A file's state had no date. It counted for period 0, or not at all.

**Fix.** A file that begins after the last plan's end sets a checkpoint at its own start, wherever the horizon begins.

**Test.** The random histories of `tests/past`.
