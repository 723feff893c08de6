package replica

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/durable"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica/disk"
)

// A group's first leader draws its identity, which every disk and backup then has under store.IdentityKey. The service's
// is derived from the coordinator's, so that is a secret. Only the party, which comes first, may be shown.
const afterParty = " / "

func partyOf(area string) string {
	if area == "" {
		return "the coordinator"
	}
	return "the gateway of " + area
}

// naming returns what a claim must also write, to give the group an identity if it has none.
func (r *Replica) naming(stored []store.Entry) []store.Entry {
	if len(stored) > 0 {
		return nil
	}
	return []store.Entry{{Key: store.IdentityKey, Value: []byte(partyOf(r.node.Area) + afterParty + rand.Text())}}
}

// storedIdentity returns the identity in this member's database, or nil.
func (r *Replica) storedIdentity() []byte {
	if known := r.identity.Load(); known != nil && *known != nil {
		return *known
	}
	if r.held.Load() != nil || r.etcd.Load() == nil {
		return nil
	}
	stored := r.readOwnCopy(context.Background(), store.IdentityKey)
	r.identity.Store(&stored)
	return stored
}

// A group of one has no other disk to compare its own with, and a larger one may be given another group's disks all
// at once. So each replica keeps a copy of the identity outside data_dir, its note. An empty note is an administrator's
// word that the state is this group's, whatever its authorities.

func notePath(node *config.Node) string { return node.TLS.Trust + ".group" }

// notedIdentity is nil if there is no readable note.
func notedIdentity(node *config.Node) []byte {
	sealed, _ := os.ReadFile(notePath(node))
	noted, _ := disk.Unseal(store.IdentityKey, sealed)
	return noted
}

func hasEmptyNote(node *config.Node) bool {
	note, err := os.Stat(notePath(node))
	return err == nil && note.Size() == 0
}

func removeNote(node *config.Node) error {
	if _, err := os.Stat(notePath(node)); err != nil {
		return nil
	}
	return os.Remove(notePath(node))
}

// rememberIdentity reports false if there is none to note yet. Until it is reconciled, a backup may be another founding's.
func (r *Replica) rememberIdentity(ctx context.Context) bool {
	stored := r.storedIdentity()
	if stored == nil || r.readOwnCopy(ctx, store.RestoredKey) != nil {
		return false
	}
	if !bytes.Equal(stored, notedIdentity(r.node)) {
		if err := durable.WriteFile(notePath(r.node), disk.Seal(store.IdentityKey, stored)); err != nil {
			r.log.Warn("cannot note the group's identity, so another group's disk would go unnoticed", "cause", err)
		}
	}
	return true
}

// adopt keeps the note from contradicting a state that this replica has accepted, or an identity that it has yet to get.
func adopt(node *config.Node, image disk.Image) error {
	switch {
	case image.Bears(notedIdentity(node)):
		return nil
	case checkAuthorities(node, image) != nil:
		return durable.WriteFile(notePath(node), nil)
	}
	return removeNote(node)
}

var (
	errOtherFounding = errors.New("it belongs to another group than the one in which this replica last ran, such as an earlier founding")
	errOtherSystem   = errors.New("it belongs to another group, whose system has none of this one's authorities")
)

// checkState says why a disk or a backup is not this group's, as far as a replica can tell by itself.
func checkState(node *config.Node, image disk.Image, stored []byte) error {
	if party, _, _ := strings.Cut(string(stored), afterParty); stored != nil && !isOfParty(node, stored) {
		return errOtherParty(node, party)
	}
	if noted := notedIdentity(node); image.Bears(noted) {
		return nil // Every authority may have been replaced since.
	} else if stored != nil && noted != nil {
		return errOtherFounding
	}
	if err := checkAuthorities(node, image); err != errOtherSystem || !hasEmptyNote(node) {
		return err
	}
	return nil
}

func isOfParty(node *config.Node, stored []byte) bool {
	return bytes.HasPrefix(stored, []byte(partyOf(node.Area)+afterParty))
}

func errOtherParty(node *config.Node, party string) error {
	return fmt.Errorf("it belongs to another group: to %s, and this is %s", party, partyOf(node.Area))
}

// checkAuthorities compares the credentials with the trust file that a state has stored, if any. That needs no note.
func checkAuthorities(node *config.Node, image disk.Image) error {
	document, _ := image.Latest(trustKey) // The inspection has read every record.
	switch stored, err := identity.ParseTrust(document); {
	case err != nil:
		return nil
	case stored.Own.Area != node.Area:
		return errOtherParty(node, partyOf(stored.Own.Area))
	case !node.Credentials.OfOneSystem(stored):
		return errOtherSystem
	}
	return nil
}

func checkOwnDisk(node *config.Node, image disk.Image, stored []byte) error {
	switch err := checkState(node, image, stored); err {
	case nil:
		return nil
	case errOtherFounding, errOtherSystem:
		return fmt.Errorf("this replica's disk cannot be used: %w. Give it its own data_dir back, or an empty one. "+
			"If it is the right disk, make %s an empty file", err, notePath(node))
	default:
		return fmt.Errorf("this replica's disk cannot be used: %w. Give it its own data_dir back, or an empty one", err)
	}
}
