# Mixed versions, and the upgrade from protocol 1

[One migration](migration.md) has since replaced mixed versions.

## The problem

The protocol number had been 1 through every change, a call without the header passed, and workers, clients and stores were not checked.
In an earlier trial, with one area on an older commit, a roll committed although that area's plan was 314 MW from the schedule.
The new release changes messages and records, and twelve operators cannot upgrade at one moment.

## Why the protocol is 3

A build of protocol 1 accepts calls of protocol 2, and we cannot change builds that are already installed.

| Option | |
|---|---|
| Protocol 2, and new callers check a header in the response | The old replica has carried out the call by then. A new client would submit a run to an old coordinator, and be told afterwards that it had failed. The rule about neighbours would also need an exception in the code. |
| **Protocol 3** | Chosen. Old replicas turn new callers away before doing anything, and the rule stays as it was. Their message does not say who is behind, so new callers recognise it and put it in their own words. |

## Refusing at once

A run that waits for an area of another protocol could simply run into its deadline. It would then take 15 minutes to say
"waiting for northmarch". Instead each replica remembers for 3 s whom it has turned away, and the leader refuses a run at once if an
area that it needs is absent for that reason. An area whose workers are turned away says so in one enumeration of its receipt. One stray old worker or replica
beside good ones refuses nothing.

An old coordinator cannot be taught this, which is why the runbook has the coordination service go first.

## Where a store keeps its protocol

| Option | |
|---|---|
| A file beside the data | It would not travel with a backup, or with a copy from another member. |
| A key in etcd | It can be read only once etcd has started on the store, and has voted. |
| **A bucket beside etcd's in the same database** | Chosen. It is read first when the disk is inspected, so a later format is never mistaken for damage and overwritten. |

A build of protocol 1 does not look there, so nothing stops it from opening a newer store. We could have made such a store look damaged to it,
but it would then have discarded a good disk. The runbook warns instead.

## The upgrade, as it was tried

A cluster of eb95a54 had two areas, three replicas in each group, a slot every 15 s, an outage, four scenarios and an archive
of all but two versions. It was upgraded in place, party by party.

| State | What happened |
|---|---|
| One coordinator replica new | It waited, and named the other two as those that must be upgraded. Slots went on committing. |
| The coordinator new | Runs and slots were refused with both areas named, and version 6 stayed in force. An old gateway still served it. |
| One gateway new, its worker old | A run was refused in 0.1 s, naming that area's workers and the other area's gateway. |
| All new, and loaded again | The next slot committed version 7 on the old past. Versions 1 to 4, read from the archive, were the same byte for byte. The outage was still in force. |

`TestTheStoresOfProtocolOneOpen` keeps stores that eb95a54 wrote, in 111 kB.

## Wrong guesses

- We expected a new gateway's probes to reveal an old coordinator. That has no such call, and answers "permission denied" before it looks at the protocol.
  The gateway now also takes the hint from its streams, and new replicas check the protocol first.
- An old worker treats a final error as coming from every replica, and keeps to the first. The leader would never have seen it, so it is now told "unavailable" instead.
- A run could be refused for an upgraded area's missing `tieline load` before anything had noticed the area that was still old. The check now comes before the first answer can.
