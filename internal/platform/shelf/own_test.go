package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

type nobody struct{ Peers }

func (nobody) Lineage() string  { return "first" }
func (nobody) Others() []string { return nil }

// ownKeeper is a group of one with the default archive, to which it has moved all but the latest version.
func ownKeeper(t *testing.T, s store.Store) *Keeper {
	node := &config.Node{DataDir: t.TempDir(), Archive: &config.Archive{Keep: 1}, Members: make([]identity.Member, 1)}
	k := NewKeeper(storeOnly{s, nobody{}}, node, slog.Default())
	if err := errors.Join(moveAll(t, k.Behind(s), 1), k.tendOwn(t.Context())); err != nil {
		t.Fatal(err)
	}
	return k
}

func TestNoFlippedBitChangesWhatAFileSays(t *testing.T) {
	var packed bytes.Buffer
	const key = "version/000000000001"
	if err := encode(&packed, key, "the coordinator", []byte("its flows"), []string{"basis/000000000001", "run/a"}); err != nil {
		t.Fatal(err)
	}
	want, err := decode(bytes.NewReader(packed.Bytes()), key, true)
	if err != nil || len(want.With) != 2 {
		t.Fatal(want, err)
	}
	for bit := range 8 * packed.Len() {
		flipped := bytes.Clone(packed.Bytes())
		flipped[bit/8] ^= 1 << (bit % 8)
		if got, err := decode(bytes.NewReader(flipped), key, true); err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("with bit %d flipped it says %+v", bit, got)
		}
	}
}

func TestAFileHasEachValueOnceAndNoWarmStart(t *testing.T) {
	prices := []*pb.Price{{Tie: "t", FromPerMwh: []float64{10}, ToPerMwh: []float64{30}, Agreed: []bool{true}, PerMwh: []float64{20}, SpreadPerMwh: []float64{20}}}
	flows := publish.PricedFlows([]*pb.Flow{{Tie: "t", Mw: []float64{7}}}, prices)
	for name, middle := range map[string]float64{"that follow from the flows": 20, "that a kept period had without end prices": 21} {
		prices[0].PerMwh[0] = middle
		s, run := storetest.Memory{}, &records.Run{Run: &pb.Run{Id: "a", Version: 1, Flows: flows}}
		_, _ = s.Write(t.Context(), store.Change{Put: append(ledger.RunEntries(run),
			store.Record(publish.VersionKey(1), &pb.Version{Number: 1, Key: &pb.PlanKey{Run: "a"}, Flows: flows}),
			store.Record(publish.BasisKey(1), &records.Basis{Prices: prices, WarmStart: []byte("warm")}), store.Counter(publish.LatestKey, 2))})
		k := ownKeeper(t, s)
		for key, want := range map[string][]byte{"run/a": publish.Encode(run), publish.BasisKey(1): publish.Encode(&records.Basis{Prices: prices})} {
			file, _ := k.disk.Get(key)
			if got, err := read(t, k.Behind(s), key); err != nil || !bytes.Equal(got, want) {
				t.Errorf("with prices %s, %s reads as %q: %v", name, key, got, err)
			} else if isShorter := len(file.Value) < len(want); isShorter != (key == "run/a" || middle == 20) {
				t.Errorf("with prices %s, the file of %s has %d of its %d bytes", name, key, len(file.Value), len(want))
			}
		}
	}
}

func TestAGroupOfOneNeverTakesAFileThatItHasLostForOneThatNeverWas(t *testing.T) {
	for name, harm := range map[string]func(path string) error{"deleted": os.Remove, "cut short": func(path string) error { return os.Truncate(path, 30) }} {
		s := committed(t, 0)
		k := ownKeeper(t, s)
		path := ownFolder(k.node, "first").path("run/run-2")
		whole, _ := os.ReadFile(path)
		if _ = harm(path); k.tendOwn(t.Context()) == nil || k.Incomplete() == nil {
			t.Errorf("%s: it has not noticed", name)
		}
		if value, err := read(t, k.Behind(s), "run/run-2"); err == nil {
			t.Errorf("%s: it reads as %q", name, value)
		}
		_ = os.WriteFile(path+asideSuffix, whole, 0o600) // as if only the reading had failed
		if err := errors.Join(k.tendOwn(t.Context()), k.Incomplete()); err != nil {
			t.Errorf("%s, and back again: %v", name, err)
		}
	}
}

func TestAnOldBackupsFilesGetTheirListsAsTheyAreRestored(t *testing.T) {
	var backup bytes.Buffer
	old := archive.Archive{Store: committed(t, 0), Shelf: renamed{Folder: Folder(t.TempDir())}}
	node := &config.Node{DataDir: t.TempDir()}
	err := errors.Join(moveAll(t, old, 1), Pack(t.Context(), archive.Archive{Store: old.Store, Shelf: old.Shelf, LostThrough: func() uint64 { return 0 }}, &backup))
	err = errors.Join(err, UnpackOwn(io.NewSectionReader(bytes.NewReader(backup.Bytes()), 0, int64(backup.Len())), node, "second"))
	for number := uint64(1); number <= 4; number++ {
		want := []string{publish.BasisKey(number), fmt.Sprint("run/run-", number)}
		if file, _ := ownFolder(node, "second").Get(publish.VersionKey(number)); err != nil || !reflect.DeepEqual(file.With, want) {
			t.Errorf("version %d lists %v: %v", number, file.With, err)
		}
	}
}

func TestAReplicaWarnsMonthsBeforeItsFilesFillTheDisk(t *testing.T) {
	for days, warns := range map[int64]bool{100: true, 150: false} {
		s, began := storetest.Memory{}, time.Now()
		for number := uint64(1); number <= 20; number++ { // One a day.
			origin := &pb.Origin{DecidedUnixMs: began.Add(time.Duration(number) * 24 * time.Hour).UnixMilli()}
			_, _ = s.Write(t.Context(), store.Change{Put: []store.Entry{
				store.Record(publish.VersionKey(number), &pb.Version{Number: number, Origin: origin}), {Key: publish.BasisKey(number)}, store.Counter(publish.LatestKey, number),
			}})
		}
		k := ownKeeper(t, s)
		folder := ownFolder(k.node, "first")
		for number := uint64(1); number < 20; number++ {
			_ = os.Truncate(folder.path(publish.BasisKey(number)), k.disk.room(folder)/days) // which takes no space
		}
		k.pacedAt = 0
		if err := k.forecast(); strings.Contains(fmt.Sprint(err), "will be full in about") != warns {
			t.Errorf("with room for %d days: %v", days, err)
		}
	}
}
