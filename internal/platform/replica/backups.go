package replica

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"

	"tieline/internal/platform/config"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
)

// Backups tells a group's backups from all other files.
type Backups struct {
	identity []byte
	label    string
}

// BackupsOf asks the node's group for its identity. It fails if the group could give no backup.
func BackupsOf(ctx context.Context, node *config.Node) (Backups, error) {
	source, err := backupSource(ctx, node, newPeers(node))
	if source.Named() {
		return Backups{[]byte(source.Identity), labelOf(node, source)}, err
	}
	return Backups{notedIdentity(node), labelOf(node, source)}, err
}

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
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	if disk.TransferLabel(file) != b.label {
		return false
	}
	bears, _, _ := b.read(path)
	return bears
}

// CheckPlace says why a new backup must not take the place of a file. It may take that of a backup whose group
// cannot be told, such as one from before identities, since that is set aside and never deleted.
func (b Backups) CheckPlace(path string) error {
	if file, err := os.Stat(path); os.IsNotExist(err) || err == nil && file.Size() == 0 {
		return nil
	}
	switch bears, named, err := b.read(path); {
	case err != nil:
		return fmt.Errorf("%s will not be replaced: %w. Give another name", path, err)
	case named && !bears && b.identity != nil:
		return fmt.Errorf("%s will not be replaced: it is a backup of another group, or of another founding of this one. Give another name", path)
	}
	return nil
}

func (b Backups) read(path string) (bears, named bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return false, false, err
	}
	defer file.Close()
	return disk.TransferBears(file, b.identity)
}
