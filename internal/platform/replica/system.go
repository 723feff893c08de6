package replica

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"tieline/internal/platform/config"
	"tieline/internal/platform/durable"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica/disk"
)

// Every store has its party's trust file, whether or not it has an identity or a version. So even a new
// machine can tell another system's disk or backup, by its authorities.

var errOtherSystem = errors.New("it belongs to another group, whose system has none of this one's authorities")

// checkAuthorities passes a state that has no trust file to go by.
func checkAuthorities(node *config.Node, image disk.Image) error {
	if image.Database == "" {
		return nil
	}
	document, _ := image.Latest(trustKey) // The inspection has read every record.
	switch stored, err := identity.ParseTrust(document); {
	case err != nil:
		return nil
	case stored.Own.Area != node.Area:
		return fmt.Errorf("it belongs to another group: to %s, and this is %s", partyOf(&config.Node{Area: stored.Own.Area}), partyOf(node))
	case !node.Credentials.OfOneSystem(stored):
		return errOtherSystem
	}
	return nil
}

// checkSystem lets the replica's note overrule the authorities, since they may all have been replaced. It does
// so if it has this state's identity, or is empty, which is an administrator's word for the state.
func checkSystem(node *config.Node, image disk.Image, stored []byte) error {
	if stored != nil && bytes.Equal(stored, notedIdentity(node)) {
		return nil
	}
	err := checkAuthorities(node, image)
	if err != errOtherSystem {
		return err
	}
	if note, err := os.Stat(identityFile(node)); err == nil && note.Size() == 0 {
		return nil
	}
	return fmt.Errorf("%w. If it is this group's, and every party has had a new authority since, make %s an empty file", err, identityFile(node))
}

// resetNote is for a replica that has been given a state. One that was adopted in spite of its authorities
// must pass at the next start too.
func resetNote(node *config.Node, adopted bool) error {
	if !adopted {
		return forgetIdentity(node)
	}
	return durable.Replace(identityFile(node), func(*os.File) error { return nil })
}
