package publish

import (
	"context"

	"tieline/internal/host/audit"
	"tieline/internal/host/store"
)

// UnconfirmedKey takes the place of store.RestoredKey when a group has been reconciled. The other groups
// can give it back its versions, but not the files, outages and scenarios that were loaded after the
// backup. So it publishes nothing until a person has said that what it holds is current.
const UnconfirmedKey = "files-unconfirmed"

// LoginPrefix has the logins to a group's page. A restore ends them all, since the backup cannot show which were logged out.
const LoginPrefix = "login/"

// FilesUnconfirmed reports whether a group awaits ConfirmFiles. Once it has said no, the answer holds
// until the group is restored again, and any file that is read afterwards is a confirmed one.
func FilesUnconfirmed(ctx context.Context, s store.Store) (unconfirmed bool, err error) {
	var restored bool
	if err = store.Read(ctx, s, ConfirmationQueries(&restored, &unconfirmed)...); restored {
		err = store.ErrNotReconciled
	}
	return unconfirmed, err
}

func ConfirmationQueries(restored, unconfirmed *bool) []store.Query {
	return []store.Query{store.Has(store.RestoredKey, restored), store.Has(UnconfirmedKey, unconfirmed)}
}

// ConfirmFiles lets a restored group publish again.
func ConfirmFiles(ctx context.Context, s store.Store) error {
	unconfirmed, err := FilesUnconfirmed(ctx, s)
	if err == nil && unconfirmed {
		err = audit.Delete(ctx, s, UnconfirmedKey, audit.Files("confirmed the files after a restore, which lost any entries newer than the backup"))
	}
	return err
}

// HasNoPast is said of an area without its plan of the latest version.
const HasNoPast = "has no plan for the periods that have begun, as after a restore: " +
	"the next run starts it from its file, which must give the level of any store as that run's first open period begins"
