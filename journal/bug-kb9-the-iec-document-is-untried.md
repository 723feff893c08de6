# KB9: no receiver has taken the IEC document (open)

**Found by** a review of [the recorded limits](limits-without-a-fix.md).

**How it showed.** The document fits ENTSO-E's schema, but a receiver may require other codes.

**Cause.** The standard's text was not read, and no operator's system has been sent one.

**Fix.** None has been tried. It needs a check against both.

**Test.** None can show it without a receiver.
