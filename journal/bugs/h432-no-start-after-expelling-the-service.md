# H432: a gateway that restarted while the service was expelled never started again

**Found by** an independent test of the operator's tools.

**How it showed.** `serve` and `backup` failed, even after the new card had been admitted.

**Cause.** The replica rejected the trust file that it had saved itself, and so could not be given a later one.

**Fix.** It starts, and logs a warning. It prepares links for the largest group, and those beyond the card's stay unused, as after a group has shrunk.

**Cost.** `tielined check` no longer fails before the first admission.

**Test.** `test_a_gateway_that_restarts_while_the_service_is_expelled_finds_it_again`
