# B609: the check of admission blamed the service after the harness had stopped

**State:** fixed.

**Found by** reading the record behind [H608](h608-long-calls-begin-again.md).

**How it showed.** *Admission* complained 944 times that a what-if was turned away while there was room. At the first of those four what-ifs were open, as the service said, and the check counted two.

**Cause.** The check took a run to be open from its submission to its outcome. A run without an outcome was thus never open, and the harness had stopped with four such what-ifs.

**Fix.** Such a run is open from its submission on. *One outcome* still fails the record. On the same record the 944 complaints are gone.

**Test.** Two cases in `TestDoctoredDaysBreakExactlyTheirPromises`. One fails without the fix, and the other shows that a run does not count before its submission.

**Cost.** None to the product: only a check changed.
