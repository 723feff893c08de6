# The replicas are believed over `party/`

S201, S205, S206 and H218 had one cause. The `party` commands took their own folder for the truth, although the runbook tells people to restore it from a backup.
The options below were weighed by what can go wrong with them. None was timed.

## Tying a trust file to the one before

| Option | Against it |
|---|---|
| Refuse every change while no replica answers | Founding, and moving a dead group of one, have no replica to ask. |
| Also compare expulsions, as revocations were compared | Admissions, moves and partners' revocations would each need a rule of their own. |
| Name only the previous file | A node that was off for two changes could not check the chain. |
| **Name every ancestor by a digest** | The file grows by about 25 bytes with each change. Chosen. |

A file from before this change has no ancestors, and is compared by its revocations as before.

Rival files can now never overtake each other, so a replica that took one while it was cut off would have stayed behind for good. Therefore the file in the group's store
replaces its rival, whose command never reported success. We first meant to keep a rival that has more revocations. But a group of one that is moved with an old copy
gets just such a file in its grant, and would have let an expelled area in.

At first a folder with a rival file was never repaired, and its changes had to be repeated. That made a disaster worse: see [H345](bugs/h345-moves-with-a-stale-folder.md).
Each file now also lists what its changes were, and the next command merges the two. Only rivals with different authorities are left to a person.

## Knowing the certificates

| Option | Against it |
|---|---|
| Ask only for the certificates in use | The machine that must be shut out is usually dead, and people are seldom connected. |
| Put the register into the trust file | Every enrolment becomes a change that can fork, and earlier certificates stay unknown. |
| Revoke by name and age | Cards and their fingerprints change for every partner. |
| Keep the certificates that were seen only in the store | They are needed when a group without a majority has a machine replaced. |
| Keep them only in a file at each replica | Tried first. People call one replica, which may be the dead one (S342). |
| **Keep them in both** | One that no replica has seen stays unknown, until a rotation ends it. Chosen. |

## Knowing a key's machine

Workers that joined by an invitation bear their replica's or host's name, which serves for certificates of any age. For the rest, a request now carries a digest of
`/etc/machine-id` and the host's name, and every certificate for that key repeats it. So it survives renewals and the loss of `party/`.
A machine that keeps another replica is not being shut out. Nor is one that has a whole trial on loopback addresses, which would revoke everybody.

## When nobody answers

`admit`, `renew` and `move` succeed while nothing shows that a replica was ever enrolled, and so does the `move` of a group of one. They say that no replica has the change.
`expel`, `revoke` and `rotate` exit 4, and `retire` refuses. Each change now asks twice, which costs up to 10 s at a founding whose hosts drop packets.
