package migration

import (
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish/participant"
)

func TestTheRevisionsBehindStoredVersionsCanBeRead(t *testing.T) {
	o := withVersions(t, `{}`, `{"demand":9}`, `{}`)
	o.put(store.Record(numbered("sources", 1), &records.Inputs{AreaGzip: zipped(`{"demand":4}`), Revision: 4}), store.Counter("revision", 9))
	migratedEvents(t, o)
	for revision, want := range map[uint64]string{3: "", 4: `{"demand":4}`, 9: `{"demand":9}`, 10: ""} {
		file, err := areafiles.ReadRevision(t.Context(), participant.Area{Store: o.Memory}, revision)
		if string(file.GetJson()) != want || (err == nil) != (want != "") {
			t.Errorf("revision %d: %s, %v", revision, file.GetJson(), err)
		}
	}
}
