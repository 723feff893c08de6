# KB9: no receiver has taken the IEC document (open)

**Found by** a review of [the recorded limits](../limits-without-a-fix.md).

**How it showed.** The document fits ENTSO-E's schema, but a receiver may require other codes.

**Cause.** The standard's text was not read, and no operator's system has been sent one.

**Fix.** None has been tried. It needs a check against both.

**Test.** None can show it without a receiver. `test_the_schema_itself_accepts_it` checks the schema. One search for the rules between the codes found only the first pages of ENTSO-E's guides.
