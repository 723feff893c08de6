# H1651: slow neighbours take many calls on a scarce day

**Found by** a rehearsal of 16 areas, seed 160001. **State:** open.

**How it showed.** Each of three slow areas made eleven plans, and the first agreement came after 431 s.

**Cause.** A straight stand-in knows nothing of an area's network, so two neighbours' plans swing between their ties.

**Tried.** Pricing in their bands, [twice](../a-band-that-cannot-follow.md#slow-neighbours-on-a-scarce-day). The [second time](../what-an-update-spends.md#the-bound-beside-slow-areas),
with pricing to the end before each plan, it saved one call of four on a scarce day and added two to a solar day's two. Slow areas that are not neighbours now price in their bands.
