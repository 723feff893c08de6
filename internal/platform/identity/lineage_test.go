package identity_test

import (
	"testing"

	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
)

func TestATrustFileReplacesOnlyThoseThatItWasMadeFrom(t *testing.T) {
	authorities := identitytest.New(t)
	// line returns files that follow each other, from one that names no ancestors.
	line := func(branch string) (files []*identity.Trust) {
		files = append(files, authorities.Signed(identity.Card{Serial: 5}))
		for serial := uint64(6); serial < 9; serial++ {
			files = append(files, authorities.Signed(identity.Card{Serial: serial, Replicas: []identity.Member{{Name: branch}}}, files...))
		}
		return files
	}
	ours, theirs := append(line("ours"), authorities.Signed(identity.Card{Serial: 2})), line("theirs")
	for _, held := range ours {
		for _, offered := range ours {
			if err := held.Allows(offered); err != nil {
				t.Errorf("file %d refuses %d: %v", held.Own.Serial, offered.Own.Serial, err)
			}
		}
	}
	for _, held := range ours[1:4] {
		for _, offered := range append(theirs[1:], authorities.Signed(identity.Card{Serial: 20})) {
			if err := held.Allows(offered); err != identity.ErrForked {
				t.Errorf("file %d gives %v for an old copy's %d", held.Own.Serial, err, offered.Own.Serial)
			}
		}
	}
}
