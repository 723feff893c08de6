package replica

import (
	"errors"
	"fmt"

	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica/disk"
)

// checkNotShutOut refuses a backup whose trust file would replace the node's, and does not accept the node's certificate.
// No other backup could be restored there afterwards.
func checkNotShutOut(node *config.Node, image disk.Image) error {
	document, _ := image.Latest(trustKey) // The inspection has read every record.
	stored, err := identity.ParseTrust(document)
	if err != nil {
		return nil
	}
	own := node.Credentials.Trust()
	if err = own.Allows(stored); !errors.Is(err, identity.ErrForked) && (err != nil || stored.Own.Serial <= own.Own.Serial) {
		return nil
	}
	if _, err := identity.NewCredentials(*node.Credentials.Certificate(), stored); err != nil {
		return fmt.Errorf("its trust file shuts this replica out (%w), so it may be a drill's. If it is the right backup, enrol the replica again first", err)
	}
	return nil
}
