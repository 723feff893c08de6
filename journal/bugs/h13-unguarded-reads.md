# H13: one flipped bit ended a leader's process

**State:** fixed.

etcd looks up its storage version every 4 s, in a goroutine that recovers from nothing, and bbolt panics at a damaged root page. The guard
covered only the store of keys. It now wraps the backend's shared read transaction too, which also covers the goroutine that serves lagging watchers,
and wraps it again whenever etcd has taken over a leader's database (`disk/guard_backend.go`).

`TestDamageThatOnlyEtcdItselfReadsDoesNotEndTheProcess` fails without the fix. The cost is four more private fields of etcd, which
`TestEtcdsPrivateFields` lists.

**A second reader** turned off the commit that etcd made by itself once a minute, which was outside the guard. Our own flush each second, and etcd's at each snapshot, make it needless.
`TestEtcdNeverCommitsByItself` checks the setting, and fails without the change. A crash in that commit was not reproduced.

**A third reader** only read that change, and found nothing that waits for etcd's own commit: every new revision is flushed, and a defragmentation forces a commit first.
