# Bounding what one party can take

At eb95a54 one area could stall every run with 1,000 `Inquire` calls at once, and a stranger could use up a replica's
files. [docs/limits.md](../docs/limits.md) has the bounds that were added. `bench/attack` repeats the attacks.
