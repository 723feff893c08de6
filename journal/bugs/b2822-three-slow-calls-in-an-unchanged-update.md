# B2822: an unchanged update called a slow area three times

**Found by** the differential trial of updates, on seed 3093. **State:** fixed.

**How it showed.** The same files took 123 s beside an area at 40 s a call, and kept their flows.

**Cause.** A version whose bound rested on a slow area's tangent handed on other prices than those of that bound. At them the same plans had a wider
gap than the version's. So the update priced again, had the area plan, and asked it once more for its old plan.

**Fix.** If the tangents left a narrow gap, the version hands on the prices that proved it. A wide one is known again by its unchanged files. The update takes 41 s.

**Test.** `test_an_update_is_as_cheap_as_a_central_solve`, with that seed.
