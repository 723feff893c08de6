package replica

import (
	"context"
	"fmt"
	"os"

	"tieline/internal/platform/config"
	"tieline/internal/platform/replica/disk"
)

// Backups tells a group's backups from all other files.
type Backups struct{ identity []byte }

// BackupsOf asks the node's group for its identity. It fails if the group could give no backup.
func BackupsOf(ctx context.Context, node *config.Node) (Backups, error) {
	source, err := backupSource(ctx, node, newPeers(node))
	if source.Named() {
		return Backups{[]byte(source.Identity)}, err
	}
	return Backups{notedIdentity(node)}, err
}

// Has reports whether a file is certainly a backup of the group. No other may be deleted.
func (b Backups) Has(path string) bool {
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
