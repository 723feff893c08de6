# S20: the digest in a plan's key confirmed a guess of another tie's flows

**State:** fixed.

**How it showed.** In a chain of three areas, an outer one guessed that the far tie was full, hashed that with its own flows, and got the digest in its `Prepare`. So it read a tie that was not its own,
against [S10](bug-s10-other-areas-ties.md). That works whenever all the other ties are full, closed or otherwise at a few likely values. Two equal digests also showed that nobody's flows had changed.

**Cause.** The digest covered nothing but the flows. It cannot have a secret of the coordinator's, because a restored coordinator must check it with what the areas remember.

**Fix.** Each tie's `Flow` in a `Prepare` and a `Version` has a random `salt`, which only its two ends are told. Earlier gateways store it unread. The digest covers the salts, unless the ties that are hidden from each area have at least
64 flows that are not zero, at a limit, unchanged or moved by a full ramp. An area cannot tell which digest it has, and a recovery tries both. Readers are not given the salts. A held tie keeps the one that it had.

**Tests.** `TestAnAreaCannotConfirmAGuessOfAnotherTiesFlowsByTheDigest` failed first. `publish/salt_test.go` has the choice of digest, and a recovery in which one end lacks the salt or lies about it.
With real processes, this build's coordinator committed and recovered versions while two of three gateways were those of 5489f1a, and a coordinator of 5489f1a went on from them.
The simulator failed the first draft, in which a cancellation that came too late returned the salts, and a held tie got a new one.

**Cost.** Ten bytes for each tie in each version. **A coordinator of an earlier build cannot recover a version whose digest has salts.** Any fix has that cost, since such a build checks the digest of the flows alone.
It waits, and says that the parts do not match. In the trial above it did so, and recovered every version once it was upgraded. By the code, it would give up such a version if two areas had lost their stores as well.
So whoever has undone an upgrade must restore with this build, as the runbook now says. The exception for many free flows keeps this cost from systems that have nothing to gain. There an unchanged digest still shows that no flow has changed.
