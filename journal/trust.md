# Trust across organisations

## The problem

`tieline up` made every organisation's authority in one process and threw the means to use them away.
A node read its authorities once, and checked a certificate only at the handshake. So nothing could be
renewed, revoked or added without editing files and restarting, and restarts are what this design finds
dearest: a replica of three that restarts while another is down has to wait for it.

## Where a revocation lives

None of these was measured. They differ in what can go wrong, not in speed.

| Option | Against it |
|---|---|
| A CRL file that the operator copies to each node | One missed machine, or one restored from an image, trusts the thief again, and nobody is told. |
| Short-lived certificates and no revocation | The authority's key must be online, and an outage of it stops the service within a lifetime. |
| A call that writes to the store, open to the operator's role | A stolen operator's key could undo its own revocation, or add an authority. And the peer port must know whom to trust before there is a store to read. |
| **One signed, numbered file: on each node's disk, and in the store** | Chosen. |

Because the authority signs the file, any carrier will do: the command, the store, a peer, a gateway
for its workers, or `cp`. "Highest serial wins" makes the carriers commute, which is the idea of TUF's root
metadata. The store makes it durable by the existing argument, and the copy on disk covers the time before
joining, and a restore from an older backup. The replicas' addresses are in the same file, so a moved replica
needs no edit anywhere.

Cards do **not** travel over the border by themselves, although a gateway could carry them. `border.proto` has no
bytes and no text, which is the fifth promise's whole mechanism. The price is that a revoked gateway stays
trusted at the coordinator until a person there admits the new card. The command says so.

## etcd's own connections

Our first guess was that checking the peer *port* was enough, since we own its listener. It is not: a member
*dials* its peers and raft's messages come back on that stream. etcd builds those diallers from a
`TLSInfo`, which reads the authorities once, checks its CRL only when listening, and has no callback.

| Option | Against it |
|---|---|
| Restart etcd at each change | Still no check on dialling, and every change costs each member a rejoin. |
| `unix://` peer URLs to a proxy in the process | The path is relative to the working folder, and every raft message takes another hop. |
| `HTTPS_PROXY` to such a proxy | It is global to the process, and read once. |
| A fork of etcd's transport package | To be kept up for ever. |
| **Read three unexported fields by reflection, and call `RegisterProtocol` on them** | It depends on etcd's field names. Chosen. |

It is ten lines, writes to no field, and fails at the first test if a name changes. etcd's own dialler is
given a server name that nobody has, so it fails closed. Members get stand-in URLs, which also removed a fault
that was waiting: a raft snapshot carries its sender's idea of the addresses.

## Python cannot check a revocation

gRPC for Python has no CRL and no verification callback, but a worker must not go on serving a stolen gateway.
Probing first with the `ssl` module would leave a gap between the check and the use. gRPC does check a name,
and lets us choose it. So a replica's n-th certificate has the names of generations 1 to n, the card has the
lowest generation that is still good, and clients ask for that. Renewing breaks no client with an old card,
and revoking shuts out exactly the older certificates.

Copies of a party's folder can disagree about generations, so a client can also [ask for one certificate by its serial number](bugs/h595-a-copys-card-raises-a-generation.md).

## Rotating an authority

With two roots side by side, the order matters: a gateway renewed before the coordination service has admitted
the new card is cut off, and its operator cannot see whether that has happened. So during a rotation the old
authority also signs the new one, and that link rides in every new chain. Only the last step, `retire`, still
needs a partner's word.

## What the tests got wrong

The test that replaces a replica left its old process running, as a thief would, and put the new machine's folder
at the old path. The old process read the new key within a second, as designed, and two processes then
acknowledged entries as one member. etcd panicked with `tocommit is out of range`. The test now uses another
folder. It is a fair warning all the same: never copy a running node's folder to a second machine.
