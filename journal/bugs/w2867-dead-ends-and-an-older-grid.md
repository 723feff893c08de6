# W2867: a dead end needed both operators' refreshes, and an older grid.json stayed

**State:** fixed.

**Found by** the fixes of W2875 and B1610, as what they left.

**How it showed.** With `--only`, a tie that opened at a dead end lost one half, and the other became a fixed flow to `outside`
until its operator refreshed too. An older `grid.json` that `files` put back alone counted as edited.

**Cause.** The first is [W2953](w2953-a-dead-end-drops-edits.md)'s. The coordinator did not keep which import a grid came from, so
that was guessed from the areas' files, field by field.

**Fix.** An operator's open half stays in its border, and one that joins during the outage takes its half from the neighbour's.
`grid.json` names its import as an area's file does, and the coordinator
keeps that. The guess is deleted.

**Test.** `test_either_operators_refresh_opens_a_tie_with_a_dead_end` and
`test_an_older_grid_that_is_put_back_alone_follows_the_model_again` in `tests/generate/test_import_refresh.py`.

**Cost.** A field in `Grid`. The first refresh of an earlier release's study changes `grid.json`, if only by that name.
