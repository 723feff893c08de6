# W2157: a PyPSA area's baseline got no store's correction

**State:** fixed.

**Found by** an independent test of a pilot.

**How it showed.** With the tie closed, the gain was 98,000, and the report said nothing of the stores.

**Cause.** Corrections were read from the built-in format's fields.

**Fix.** They are read from the openings that plans of both formats record.

**Test.** The same tests as W2154, in both formats.
