# W2900: the manual's way to correct an outage's times corrected nothing

**State:** fixed.

**Found by** an independent test of the replay.

**How it showed.** A second `tieline outage` for some of the same hours left the first counting.

**Cause.** A sentence that holds for a file's `outages` was written, in this same change, for the command. Recorded
outages may overlap, as a trip during maintenance does, and no release has let one replace another.

**Fix.** The manual gives the commands that do correct one. The script follows the deleted sentence, so it still ends
with 1.

**Test.** `test_a_change_leaves_the_other_outages_alone` and
`test_an_end_at_its_beginning_takes_back_an_outage_that_has_been_ended`.
