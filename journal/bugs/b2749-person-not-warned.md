# B2749: Nobody warned a person that their certificate would expire

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** With ten days left, `party status` in their folder exited with 0.

**Cause.** It read the party's register, which a person's folder lacks.

**Fix.** See B2742. The administrator's status still goes by the newest certificate, whether or not the person has
fetched it.

**Test.** `test_a_person_is_warned_of_their_own_certificate`.

**Cost.** None.
