package recovery

import (
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

func TestADrillsBackupNeedsAPersonsWord(t *testing.T) {
	drill := past{}.then(founding, two, two, two, two)
	repeated, _ := drill[:3].backup(t).recover(t, Recollections{"a": drill.voted("a"), "b": drill.voted("b")})
	for name, areas := range map[string]Recollections{
		"all are intact":             drill[:1].memories("a", "b"),
		"one has been restored":      {"a": drill[:1].memory("a"), "b": forgetful()},
		"one has the drill's backup": {"a": drill[:1].memory("a"), "b": {Restored: true, InstalledVersion: 2, Installed: drill[:2].memory("b").Installed}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, ahead := range []past{drill[:2], drill[:3], drill, repeated} {
				ahead.backup(t).wantWait(t, areas, publish.ErrOtherHistory, "drill", "--ahead")
			}
			drill.backup(t).put(store.Counter(ledger.UnheardKey, 4)).wantWait(t, areas, publish.ErrOtherHistory, "--ahead")
			drill.backup(t).ordering(&records.RestoreOrders{Refounded: true}).wantWait(t, areas, publish.ErrOtherHistory, "--ahead")
			for _, ahead := range []past{drill[:2], drill} {
				ahead.backup(t).ordering(&records.RestoreOrders{Ahead: true}).wantRecovered(t, areas, ahead)
			}
		})
	}
}

func TestADrillsVersionsDoNotComeInThroughAGatewaysBackup(t *testing.T) {
	drill := past{}.then(founding, two, two, two)
	areas := Recollections{"a": drill[:1].memory("a"), "b": drill.memory("b")}
	areas["b"].Restored = true
	drill[:1].backup(t).wantWait(t, areas, publish.ErrOtherHistory, "version 2", "--ahead")
}

func TestADrillsVoidNumbersDoNotHideATrueVersion(t *testing.T) {
	p := past{}.then(founding, two, two)
	drill := p[:1].backup(t).wantRecovered(t, Recollections{"a": p.voted("a"), "b": p.voted("b")}, p[:1], 2)
	drill.backup(t).wantWait(t, p.memories("a", "b"), publish.ErrOtherHistory, "version 3", "--ahead")
}
