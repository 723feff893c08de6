# W3141: periods that no table had set did not always follow the model

**State:** fixed.

**Found by** looking for W2950's mistake elsewhere.

**How it showed.** After a table had set one period of a tie's `reverse_limit_mw`, a derating left the old rating in all its other
periods. In a study without a `start`, any table had that effect.

**Cause.** The note did not say that the reverse limit's usual value only mirrored the other limit. A file without a `start` got
no note.

**Fix.** The note says whether the file had left the field out. An imported file gets notes with or without a `start`.

**Test.** `tests/generate/test_refresh_stories.py`.

**Cost.** None.
