# S2971: an area's request for the steps shows that it would shed load

**State:** open.

**Found by** a second reader of the changed tests.

**How it showed.** The guarantees had said that what an area states about the steps never depends on a plan, and the privacy tests had
demanded that. Both were rewritten. An area that is asked in the step with priced levels now answers differently if it sheds.

**Cause.** That answer spares ordinary updates two negotiations. [The decision](../load-before-levels.md) names an option that is exact and
private, and slower. The coordinator chooses the step, so one that lies can also ask in a grid without levels.

**Fix.** None yet. A consent would let each operator choose between the two.

**Weighed since.** A first negotiation with all shedding forbidden needs no request, but an area that must shed would then report a shortfall, which says the same.
If the files alone asked for the steps, every update of such a grid would take [about 50 rounds](../what-an-update-spends.md#the-steps-for-shedding), where a small one now takes 5.

**Test.** `test_nor_does_its_request_show_whether_it_sheds` is expected to fail.
