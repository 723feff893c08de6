# Revocations only accumulate

A card omits a revocation once its certificate has expired, and also when it comes from an old copy of `party/`. A partner cannot tell which, so it kept whole earlier cards, and dropped the oldest for room.
A certificate that was still valid could so be trusted again ([S548](bugs/s548-omitted-revocations-go-for-room.md)). The options were weighed by reading, and only the last was built.

| Option | Outcome |
|---|---|
| A card gives each revocation's expiry, and partners drop it well after that. | This was the plan. It changes what is signed, and one wrong clock would drop revocations for good. |
| Beyond 10,000, trust nothing of that party until it has rotated. | A list does not say under which authority each certificate was issued, so a rotation would not empty it. |
| Keep the 10,000 highest serial numbers, and refuse every number below a full list. A new serial number begins with its expiry. | Chosen. |

That rule is safe whatever the numbers mean, since whatever is dropped stays refused. The expiry only makes it harmless: a valid certificate is refused only if 10,000 revoked ones outlast it, and a renewal mends that.
Older serial numbers are random and longer, so their revocations go last. The highest of a union do not depend on its order, so replicas agree. No clock is asked, and no card's format changes.

**Cost.** The list beside a followed card is not signed, as the earlier cards were. It is taken only from the replica's own folder and its group's store, never from the border. Whoever can write those can shut a partner out, and could already stop the group.
A full list takes 430 kB, in a record of its own. In a trust file, which may have 4 MiB, it takes about 30 admissions of full cards by hand to get there.

**Not built.** S648 needs a new option, `--keep KEY`, and H495 a command that marks a drill's folder. S1081 and S1082 are about a revocation that has not arrived, and not one that was forgotten.
