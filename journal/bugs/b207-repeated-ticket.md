# B207: a repeated ticket got another answer

**Found by** an independent record of clients' requests.

**How it showed.** A repeated `CapWhatIfs` returned a later request's cap.

**Cause.** The response was read afresh for every copy.

**Fix.** The ticket's record keeps the acceptance that the first copy was shown, for `AcceptTies` too. That costs one copy of it
for each such request among the last 10,000 changes.

**Test.** `TestARepeatedTicketGetsTheFirstAnswer`.
