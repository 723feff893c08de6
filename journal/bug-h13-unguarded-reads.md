# H13: one flipped bit ended a leader's process

**State:** fixed.

etcd looks up its storage version every 4 s, in a goroutine that recovers from nothing, and bbolt panics at a damaged root page. The guard
covered only the store of keys. It now wraps the backend's shared read transaction too, which also covers the goroutine that serves lagging watchers,
and wraps it again whenever etcd has taken over a leader's database (`disk/guard_backend.go`).

`TestDamageThatOnlyEtcdItselfReadsDoesNotEndTheProcess` fails without the fix. The cost is four more private fields of etcd, which
`TestEtcdsPrivateFields` lists. The commit that etcd makes by itself once a minute is still outside the guard. It runs only if a write has come since
our last flush, and docs/nodes.md still says that damage to a database's structure can end the process.
