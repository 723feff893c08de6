# Whose card is it, and when does it run out?

## A card under another's name

A fingerprint shows that a card is the one that its sender read out. It does not show that the card bears its sender's name.
At eb95a54 an area could send a routine update that named its neighbour, and `party admit` replaced the neighbour's authority.

| Option | |
|---|---|
| Have the administrator name the sender every time | One slip, or a script that reads the name from the card, and the attack works again. |
| Require the signature of the authority that is admitted under that name | Chosen for updates. It needs no care from anybody. It cannot protect a name that is not admitted. |
| A `--force` for a party that has lost its key | Rejected. An attacker would ask for it, as a routine step. `party expel` exists already, names the party, and visibly stops its service. |

So an update needs the signature, and a new area needs `--area`. That may be left out only until the first replica is enrolled:
nothing runs then, and the true owner's card would be refused, which brings a false one to light. The card that ends a rotation is
signed by both authorities, so a partner may miss one card of a rotation but not both. A thief who has the admitted key can sign
updates, as before, and the remedy is still to expel the party.

Two more ways for a card to harm others turned up on reading the code. An authority that Python could read and Go could not would have
made the whole trust file unreadable, and a card had no limit on its size.

## Expiry

Only replicas reported an expiry, and only their own certificate's. A worker's ran out unannounced.

The party's register of certificates cannot be the only source, because a renewal may have been signed and never installed. A worker could
report its own date, but its gateways see its chain in the handshake anyway, so they report that. The same does not work
between replicas, whose connections outlast a renewal, so each replica speaks for itself. The register still covers nodes that are down.

The page is served by the coordinator, which knows nothing of workers. It gets one bit from each gateway, with no name or date, and does
not show it to other areas. `party status` ends with 3 and not with 4, so that a script can tell a warning from a replica that is down.
