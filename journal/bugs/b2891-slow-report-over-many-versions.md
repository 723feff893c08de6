# B2891: a report over hundreds of a large area's versions is slow

**State:** open.

**Found by** timing the fix of W2161.

**How it shows.** With 800 units and a new forecast in each version, a version takes 3.5 to 4.5 s on a busy machine. A week of 672 would take over half an hour, and the aim is ten minutes.

**Cause.** A baseline without foresight needs a unit commitment for each version, and each begins cold.

**Tried.** [The benefit over days](../benefit-over-days.md#time) has the numbers of four attempts: the last commitment, the last prices, a looser tolerance and the first-order solver.
