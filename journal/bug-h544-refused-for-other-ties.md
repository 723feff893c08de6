# H544: a run around an absent area was refused for "other ties"

**State:** open. It is not known whether the product or the judge is wrong.

**Found by** `make chains`, in seed 82142 at 5a5e777c.

**How it showed.** After a tie's outage, a gateway's restore and a change to the grid, a run from period 0 could not go on without an area. It said that the area's plan was confirmed for other ties. The judge did not expect that reason.

**Cause.** It has not been traced.

**Test.** None in the suite.
