# Replacing a replica of the coordinator

**The problem.** A replica at a new address was unknown to an area until its operator had admitted a new card, so a failure at night meant
telephoning twelve control rooms. Meanwhile the areas also went on trusting the old machine's key.

| Option | Verdict |
|---|---|
| Do nothing, since a follower relays for a leader that an area cannot reach | Runs do go on, but with one replica fewer to spare, and the old key stays trusted. |
| The replicas tell gateways each other's addresses | No signature is needed. But a stolen replica could misdirect the gateways, and could not be allowed to pass on revocations. |
| Gateways fetch the coordination service's whole trust file | It is signed already. But it holds every other area's card, with the dates of their authorities. |
| Gateways fetch the signed public card | Chosen. It is the very document that an operator would admit, checked against the same authority. |

Only the last was built. A gateway takes the addresses and the revocations from it, and never an authority: that stays a person's decision. It
keeps the card in memory, because its own trust file can be signed only by its area's administrator. After a restart it fetches the card
again, which needs one replica that is still at an admitted address. The probes carry only the card's serial, because nothing in `border.proto`
may be bytes.

**`party revoke` and `admit`** ask every replica twice, before and after the change, and waited 5 s each time for one that does not answer. They
now go on 0.3 s after a majority has confirmed. With one replica of three paused, on a busy machine:

| | `revoke` | `admit` |
|---|---|---|
| Before | 10.7 to 11.1 s | 11.7 to 12.0 s |
| After | 1.3 to 2.5 s | 2.1 to 2.4 s |

There were six trials of `revoke` and two of `admit`, half with the leader paused. The figures for `admit` include a `party status` that fetched the fingerprint. `party status` itself still
waits for every replica, since reporting on each is its purpose.
