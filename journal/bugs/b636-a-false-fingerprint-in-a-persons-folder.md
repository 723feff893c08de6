# B636: `party status` gave a false fingerprint in a person's folder

**State:** fixed.

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A dispatcher's folder printed an "Own card" fingerprint that belonged to no card. A partner who had it by telephone was told by `party admit` that the true card was false.

**Cause.** A card keeps its serial through the changes that do not concern partners. Only `party/` has the card that was sent, so a person's folder made one up with the trust file's serial.

**Fix.** A person's folder prints no fingerprint of its own party, and says where that is. With `--json`, `fingerprint` is null there. The partners' fingerprints are still printed, since the trust file has their cards.

**Cost.** Staff cannot read the fingerprint from their own folders, even when it would have been right by chance.

**Test.** `test_a_persons_folder_gives_no_fingerprint_that_is_not_the_cards`.
