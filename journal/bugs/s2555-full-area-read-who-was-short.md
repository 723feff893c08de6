# S2555: An area with a full store read which other area was short

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** A run with `--allow-hold` was refused as declined, with the whole proof at the end of its reason.

**Cause.** The proof was cut out only for two kinds of refusal.

**Fix.** See S2553. The area's own text is made without the proof.

**Test.** `TestNoAreaIsGivenTheProofThatAnotherIsShort`.

**Cost.** None.
