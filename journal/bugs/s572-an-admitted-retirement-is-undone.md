# S572: a copy's card undid an admitted retirement

**State:** fixed.

**Found by** an independent test of the fixes of [S518](s518-a-revocation-under-a-used-serial.md) and [S546](s546-a-followed-retirement-is-undone.md), on real processes.

**How it showed.** An area had admitted the service's retirement, and then admitted a card with a higher serial from a copy made in the rotation. It trusted the old authority again, and refused the real card.

**Cause.** `admit` ordered cards by serial alone.

**Fix.** A card that has another's second authority and not its first is the later one, whatever the serials. `admit` and the merging of rival trust files use that one rule, and of an earlier card only the revocations are taken.

**Cost.** An admitted card's serial may go down.

**Test.** `test_an_admitted_retirement_outlasts_a_higher_serial`.
