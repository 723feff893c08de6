package coordinatorserver

import (
	"fmt"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
)

// mismatch says who must upgrade, if that is why an area can answer no task.
func (s *session) mismatch(area string) error {
	if !s.hears(area) {
		return s.turnedAway.Latest(area, identity.Gateway)
	}
	switch s.contacts[area].receipt.GetUpgrade() {
	case pb.Receipt_UPGRADE_WORKERS:
		return fmt.Errorf("%s's workers must be upgraded: their protocol cannot work with that of its gateway", area)
	case pb.Receipt_UPGRADE_GATEWAY:
		return fmt.Errorf("%s's gateway must be upgraded: its protocol cannot work with that of its workers", area)
	}
	return nil
}

// gatewayMismatches says who must upgrade, for each area whose gateway this replica has just turned away.
func (b *border) gatewayMismatches() (texts []string) {
	for _, area := range b.node.Credentials.Areas() {
		if err := b.mismatches.Latest(area, identity.Gateway); err != nil {
			texts = append(texts, err.Error())
		}
	}
	return texts
}
