package shelf

import (
	"testing"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
)

func TestAnArchiveKeepsAStoreFromFillingHoweverLargeItsVersions(t *testing.T) {
	for versionBytes, want := range map[int64]uint64{150 << 10: 1000, store.MaxChangeBytes: 256} {
		var stored uint64
		for range 2000 {
			stored++
			for stored > versionsToKeep(&config.Archive{Dir: "shared"}, store.Usage{UsedBytes: int64(stored) * versionBytes, QuotaBytes: 8 << 30}) {
				stored--
			}
		}
		if stored != want {
			t.Errorf("%d versions of %d bytes stay in the store, want %d", stored, versionBytes, want)
		}
	}
}
