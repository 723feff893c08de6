package store

import "errors"

// MaxChangeBytes bounds the keys and values of one Change.
const MaxChangeBytes = 16 << 20

// RestoredKey is present once a group has been restored from a backup, and may
// so have forgotten what it acknowledged. The group's leader deletes it when it
// has reconciled the group with the others. All keys under "replica/" are reserved.
const RestoredKey = "replica/restored"

// LatestKey has the number of the coordinator's latest version, once there is one.
const LatestKey = "latest"

// IdentityKey has the group's identity, which is random. It is written once, and never leaves the group.
const IdentityKey = "replica/identity"

// ServiceKey has the service's public identity, in hexadecimal. The coordinator has it from its first term, and a gateway
// from its first certified version. Until then a gateway has the one that it last heard under HeardServiceKey.
const ServiceKey, HeardServiceKey = "service", "heard-service"

// RestoreOrdersKey has the records.RestoreOrders of a restore, for as long as RestoredKey is present.
const RestoreOrdersKey = "replica/restore-orders"

// UnreconciledKey says why a restored group cannot be reconciled, if it has found a reason.
const UnreconciledKey = "replica/unreconciled"

// The errors of a replicated Store.
var (
	// ErrUnavailable is wrapped, with the reason, by a replica that has not
	// caught up or cannot reach a majority.
	ErrUnavailable = errors.New("replica unavailable")
	// ErrDeposed means that a leader's term is over. Nothing was written.
	ErrDeposed = errors.New("this replica no longer leads its group")
	// ErrTooLarge means that a Change is over MaxChangeBytes. Nothing was written.
	ErrTooLarge = errors.New("the change is too large to store")
	// ErrFull means that the store has no room for the change. Nothing was written. Deletions always work.
	ErrFull = errors.New("the store is full")
)
