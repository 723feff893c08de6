package replica

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strings"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/durable"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
)

// An identity is a party, and then what tells this group from that party's others: see rejoin.Unnamed.
const afterParty = " / "

func partyOf(node *config.Node) string {
	if node.Area == "" {
		return "the coordinator"
	}
	return "the gateway of " + node.Area
}

// checkParty refuses a state that was another party's. One that has no identity passes.
func checkParty(node *config.Node, identity []byte) error {
	if identity != nil && !strings.HasPrefix(string(identity), partyOf(node)+afterParty) {
		party, _, _ := strings.Cut(string(identity), afterParty)
		return fmt.Errorf("it belongs to another group: to %s, and this is %s", party, partyOf(node))
	}
	return nil
}

// naming returns what a claim must also write, to give the group an identity if it has none.
func (r *Replica) naming(stored []store.Entry) []store.Entry {
	if len(stored) > 0 {
		return nil
	}
	identity := identityBeforeRestore(r.node, uint64(r.etcd.Load().server.Cluster().ID())) // The cluster's id is the generation.
	if identity == nil {
		identity = []byte(partyOf(r.node) + afterParty + rand.Text())
	}
	return []store.Entry{{Key: disk.IdentityKey, Value: identity}}
}

// identityBeforeRestore returns the noted identity if a generation began after the note was written, and otherwise nil. An earlier
// release has then restored a backup, which Restore would have given that identity. Any older disk may be another group's.
func identityBeforeRestore(node *config.Node, generation uint64) []byte {
	noted := notedIdentity(node)
	note, err := os.Stat(identityFile(node))
	if err != nil || checkParty(node, noted) != nil || generation == 1 || int64(generation) < note.ModTime().UnixMilli() {
		return nil
	}
	return noted
}

// awaitsNotedIdentity reports whether this replica would give a state the identity in its note, which must then stay.
func awaitsNotedIdentity(node *config.Node, image disk.Image) bool {
	if identityBeforeRestore(node, image.Log.Generation) == nil || checkAuthorities(node, image) != nil {
		return false
	}
	stored, err := image.StoredIdentity()
	return err == nil && stored == nil
}

// noteIdentity takes the identity and the landmarks from the state that this member holds, which may be blank.
func (r *Replica) noteIdentity(image disk.Image) (err error) {
	var identity []byte
	var landmarks rejoin.Landmarks
	if image.Database != "" {
		if identity, err = image.StoredIdentity(); err == nil {
			landmarks, err = image.Landmarks()
		}
	}
	r.identity.Store(&identity)
	r.landmarks.Store(&landmarks)
	r.forked.Store(image.Database != "" && image.Forked())
	return err
}

// renewLandmarks reports whether it could. A group that has just been founded started with none.
func (r *Replica) renewLandmarks(e *etcd) bool {
	if r.forked.Load() {
		return true
	}
	landmarks, err := disk.MoreLandmarks(e.server, *r.landmarks.Load())
	if err == nil {
		r.landmarks.Store(&landmarks)
		r.forked.Store(r.readOwnCopy(context.Background(), disk.ForkKey) != nil)
	}
	return err == nil
}

// storedIdentity returns what this member's database has under disk.IdentityKey, or nil.
func (r *Replica) storedIdentity() []byte {
	if known := r.identity.Load(); known != nil && *known != nil {
		return *known
	}
	if r.held.Load() != nil || r.etcd.Load() == nil {
		return nil
	}
	identity := r.readOwnCopy(context.Background(), disk.IdentityKey)
	r.identity.Store(&identity)
	return identity
}

// reportedIdentity is for a report. A member that is stopping must not read its database any more.
func (r *Replica) reportedIdentity(log disk.Log) string {
	if r.closed.Err() != nil {
		return ""
	}
	return log.Identity(r.storedIdentity())
}

// A group of one has no other disk to compare its own with, and a larger one may be given another group's
// disks all at once. So each replica notes its identity outside data_dir, as long as it can write there, and
// until it is founded, restored or given another member's state: but see awaitsNotedIdentity.

func identityFile(node *config.Node) string { return node.TLS.Trust + ".group" }

func hasNote(node *config.Node) bool {
	_, err := os.Stat(identityFile(node))
	return err == nil
}

func forgetIdentity(node *config.Node) error {
	if !hasNote(node) {
		return nil
	}
	return os.Remove(identityFile(node))
}

// rememberIdentity reports false if the group has no identity yet.
func (r *Replica) rememberIdentity() bool {
	identity := r.storedIdentity()
	if identity == nil || bytes.Equal(identity, notedIdentity(r.node)) {
		return identity != nil
	}
	err := durable.Replace(identityFile(r.node), func(file *os.File) error {
		_, err := file.Write(disk.Seal(disk.IdentityKey, identity))
		return err
	})
	if err != nil {
		r.log.Warn("cannot note the group's identity, so another group's disk would go unnoticed", "cause", err)
	}
	return true
}

// notedIdentity is nil if there is no readable note.
func notedIdentity(node *config.Node) []byte {
	sealed, _ := os.ReadFile(identityFile(node))
	if noted, err := disk.Unseal(disk.IdentityKey, sealed); err == nil {
		return noted
	}
	return nil
}

// checkBackup refuses the backup of an earlier founding too. That may be the right one, after a mistaken founding, but only
// a person can tell it from a trial's.
func checkBackup(node *config.Node, image disk.Image) error {
	identity, err := image.StoredIdentity()
	if err = cmp.Or(err, checkParty(node, identity)); err == nil {
		err = checkSystem(node, image, identity)
	}
	if err != nil || !differsFromNote(node, identity) {
		return err
	}
	return fmt.Errorf("it belongs to another group than the one in which this replica last ran, such as an earlier founding. "+
		"If it is the right backup, remove %s", identityFile(node))
}

func differsFromNote(node *config.Node, identity []byte) bool {
	noted := notedIdentity(node)
	return identity != nil && noted != nil && !bytes.Equal(noted, identity)
}

// checkOwnDisk refuses a disk that this replica can tell by itself to be another group's.
func (r *Replica) checkOwnDisk(image disk.Image) error {
	identity := r.storedIdentity()
	if err := checkParty(r.node, identity); err != nil {
		return fmt.Errorf("this replica's disk cannot be used: %w", err)
	}
	if differsFromNote(r.node, identity) {
		return fmt.Errorf("this replica's disk belongs to another group than %s names: give it its own data_dir back, or an empty one",
			identityFile(r.node))
	}
	if err := checkSystem(r.node, image, identity); err != nil {
		return fmt.Errorf("this replica's disk cannot be used: %w. Otherwise give it its own data_dir back, or an empty one", err)
	}
	return nil
}
