package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
)

// Found writes the state of a new group to the node's empty data directory.
func Found(node *config.Node) error {
	dir, err := disk.Open(node.DataDir, groupOf(node))
	if err != nil {
		return err
	}
	if err = dir.Found(); err == nil {
		err = removeNote(node)
	}
	return errors.Join(err, dir.Close())
}

// Backup writes the state of the node's group, and returns the report of the
// member that gave it. Only a leader's is sure to hold every acknowledged write;
// without a leader it is the latest state among the members that answer. Each
// of `then` may read that state once it has been written, and checked in a copy in the folder `scratch`.
func Backup(ctx context.Context, node *config.Node, w io.Writer, scratch string, then ...func(store.Store, Members) error) (rejoin.Report, error) {
	group := newPeers(node)
	source, err := backupSource(ctx, node, group)
	if err != nil {
		return source, err
	}
	transfer, err := group.post(ctx, source.Member, transferPath+"?label="+labelOf(node, source))
	if err != nil {
		return source, err
	}
	defer transfer.Close()
	var afterwards error // which says nothing against the source's disk
	look := func(image disk.Image) error {
		identity, err := image.StoredIdentity()
		if err != nil {
			return err
		}
		members := Members{peers{group: group.group, route: newRoute(node, 0)}, lineageOf(image.Log.Generation, identity)}
		defer members.peers.route.transport.CloseIdleConnections()
		for _, use := range then {
			afterwards = errors.Join(afterwards, image.View(func(copied store.Store) error { return use(copied, members) }))
		}
		return nil
	}
	if err := disk.CheckTransfer(io.TeeReader(transfer, w), scratch, look); err != nil {
		group.complain(ctx, source.Member, err)
		return source, fmt.Errorf("copying from %s: %w", source.Member, err)
	}
	return source, afterwards
}

func backupSource(ctx context.Context, node *config.Node, group peers) (rejoin.Report, error) {
	var source rejoin.Report
	survey, failedCalls := group.survey(ctx, reportPath, group.all(), rejoin.Survey.HasLeader)
	strangers, err := rejoin.Strangers(slices.Collect(maps.Values(survey)), len(node.Group()))
	if err != nil {
		return source, err
	}
	for _, name := range strangers {
		delete(survey, name)
	}
	for _, report := range survey {
		if source.State != rejoin.Leading && (report.State == rejoin.Leading || report.Last.Compare(source.Last) > 0) {
			source = report
		}
	}
	if source.Member == "" {
		return source, errors.Join(errors.New("no member with a readable disk answers"), errors.Join(failedCalls...))
	}
	return source, rejoin.CheckRestored(source, slices.Collect(maps.Values(survey)), len(node.Group()))
}

// Restore writes a backup to the empty data directory of one member of a stopped
// group. The others copy it when they start, and store.RestoredKey is then present.
// The orders may be nil. Each of `first` sees an accepted backup before it is installed, with the lineage that it begins.
// An error leaves the directory empty.
func Restore(node *config.Node, backup io.Reader, orders *records.RestoreOrders, first ...func(copied store.Store, lineage string) error) error {
	dir, err := disk.Open(node.DataDir, groupOf(node))
	if err != nil {
		return err
	}
	err = dir.Restore(backup, time.Now(), func(image disk.Image, generation uint64) ([]store.Entry, error) {
		puts, err := accept(node, image, proto.CloneOf(cmp.Or(orders, &records.RestoreOrders{})))
		for _, use := range first {
			if err == nil {
				err = image.View(func(copied store.Store) error { return use(copied, lineageOf(generation, nil)) })
			}
		}
		return puts, err
	})
	if err == nil {
		var image disk.Image
		if image, err = dir.Inspect(); err == nil {
			err = adopt(node, image)
		}
	}
	return errors.Join(err, dir.Close())
}

// accept returns what the restore of a backup must write. Another founding's may be the right one, after a mistaken
// `init`, but only a person can tell it from a trial's.
func accept(node *config.Node, image disk.Image, orders *records.RestoreOrders) (puts []store.Entry, err error) {
	stored, err := image.StoredIdentity()
	if err != nil {
		return nil, err
	}
	switch err := checkState(node, image, stored); {
	case err != nil && err != errOtherFounding && err != errOtherSystem:
		return nil, err
	case err != nil && !orders.Refounded:
		return nil, fmt.Errorf("%w. If it is the right backup, add --refounded", err)
	}
	if puts, err = settleTrust(node, image, orders.Refounded); err != nil {
		return nil, err
	}
	if len(puts) == 0 { // The backup's trust file stands.
		if err := checkNotShutOut(node, image); err != nil {
			return nil, err
		}
	}
	noted := notedIdentity(node)
	if image.Log.Identity(stored) == rejoin.Unnamed && isOfParty(node, noted) { // The backup is older than identities.
		puts = append(puts, store.Entry{Key: store.IdentityKey, Value: noted})
	}
	orders.Refounded = orders.Refounded || hasEmptyNote(node) || image.Bears(noted)
	return append(puts, store.Record(store.RestoreOrdersKey, orders)), nil
}

// settleTrust is for a backup whose trust file has forked from the node's, as a drill's may. Once stored, it would replace
// the node's: see config.Node.OfferStored. So the node's takes its place, unless that undoes a change of who is trusted.
func settleTrust(node *config.Node, image disk.Image, vouchedFor bool) ([]store.Entry, error) {
	document, _ := image.Latest(trustKey) // The inspection has read every record.
	stored, err := identity.ParseTrust(document)
	own := node.Credentials.Trust()
	if err != nil || !errors.Is(own.Allows(stored), identity.ErrForked) {
		return nil, nil
	}
	switch {
	case own.Covers(stored):
		return []store.Entry{{Key: trustKey, Value: own.Document}}, nil
	case vouchedFor:
		return nil, nil
	}
	return nil, errors.New("its trust file and this replica's each have changes that the other lacks, so it may be a drill's. " +
		"If it is the right backup, add --refounded, and its trust file will replace the replica's until `tieline party status` has merged the two")
}

// Override tells the waiting members of the node's group to go on without the
// silent ones, and returns who was told. It holds until each has joined.
func Override(ctx context.Context, node *config.Node) ([]string, error) {
	group := newPeers(node)
	survey, _ := group.survey(ctx, reportPath, group.all(), rejoin.Survey.HasLeader)
	var waiting []string
	for _, member := range group.all() {
		switch survey[member].State {
		case rejoin.Leading:
			return nil, fmt.Errorf("%s leads the group, so no override is needed", member)
		case rejoin.Waiting, rejoin.Blank:
			waiting = append(waiting, member)
		}
	}
	if len(survey) <= len(node.Group())/2 {
		return nil, fmt.Errorf("only %d of %d members answer, and an override needs a majority", len(survey), len(node.Group()))
	}
	for _, member := range waiting {
		if err := group.ask(ctx, member, overridePath, nil); err != nil {
			return nil, err
		}
	}
	return waiting, nil
}
