package replica

import (
	"context"
	"crypto"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"tieline/internal/platform/config"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
	"tieline/internal/platform/sealed"
)

// Backups encrypts a group's backups, and tells them from all other files.
type Backups struct {
	identity []byte
	label    string
	// named is unset while the group has no identity to put in a backup.
	named   bool
	readers []crypto.PublicKey
}

// BackupsOf asks the node's group for its identity. It fails if the group could give no backup.
func BackupsOf(ctx context.Context, node *config.Node) (Backups, error) {
	group := newPeers(node)
	source, err := backupSource(ctx, node, group)
	if err != nil {
		return Backups{}, err
	}
	b := Backups{notedIdentity(node), labelOf(node, source), source.Named(), readersOf(ctx, node, group)}
	if b.named {
		b.identity = []byte(source.Identity)
	}
	return b, nil
}

// readersOf returns the keys that a party must keep anyway: its authority's, and its replicas', so that any of them can restore.
func readersOf(ctx context.Context, node *config.Node, group peers) []crypto.PublicKey {
	if len(node.Credentials.ReplicaKeys()) < len(node.Group()) {
		group.survey(ctx, reportPath, group.all(), nil) // Each shows its certificate.
	}
	keys := node.Credentials.AuthorityKeys()
	for _, held := range node.Credentials.ReplicaKeys() {
		keys = append(keys, held...)
	}
	return slices.DeleteFunc(keys, func(key crypto.PublicKey) bool { return !sealed.CanRead(key) })
}

// Seal encrypts a backup. Its labels say whose it is, since the replica may have another key by the time that is asked.
func (b Backups) Seal(file io.Writer) (io.WriteCloser, error) {
	if !b.named {
		return sealed.Seal(file, b.readers, b.label)
	}
	return sealed.Seal(file, b.readers, b.label, b.identityDigest())
}

func (b Backups) identityDigest() string { return fmt.Sprintf("%x", sha256.Sum256(b.identity)) }

// labelOf tells a group from its copies, which have its identity but not its later writes. A copy that was restored
// is of another generation, and one that runs beside it on copied disks has other addresses.
func labelOf(node *config.Node, source rejoin.Report) string {
	var addresses []string
	for _, member := range node.Group() {
		addresses = append(addresses, member.API, member.Peer)
	}
	slices.Sort(addresses)
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, source.Generation, addresses)))
}

// Has reports whether a file is certainly a backup of this very copy of the group. No other may be deleted.
func (b Backups) Has(path string) bool {
	found, err := b.read(path)
	return err == nil && found.bears && found.label == b.label
}

// CheckPlace says why a new backup must not take the place of a file. It may take that of a backup whose group
// cannot be told, such as one from before identities, since that is set aside and never deleted.
func (b Backups) CheckPlace(path string) error {
	if file, err := os.Stat(path); os.IsNotExist(err) || err == nil && file.Size() == 0 {
		return nil
	}
	switch found, err := b.read(path); {
	case err != nil:
		return fmt.Errorf("%s will not be replaced: %w. Give another name", path, err)
	case found.named && !found.bears && b.identity != nil:
		return fmt.Errorf("%s will not be replaced: it is a backup of another group, or of another founding of this one. Give another name", path)
	}
	return nil
}

// marks are what a backup says of its group: its label, whether it bears this one's identity, and whether it has any.
type marks struct {
	label        string
	bears, named bool
}

func (b Backups) read(path string) (found marks, err error) {
	file, err := os.Open(path)
	if err != nil {
		return marks{}, err
	}
	defer file.Close()
	whole := func() io.Reader { return io.NewSectionReader(file, 0, math.MaxInt64) }
	if labels := sealed.Labels(whole()); len(labels) > 0 {
		return marks{labels[0], slices.Contains(labels, b.identityDigest()), len(labels) > 1}, nil
	}
	found.label = disk.TransferLabel(whole())
	found.bears, found.named, err = disk.TransferBears(whole(), b.identity)
	return found, err
}
