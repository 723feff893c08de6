package hostile

import (
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

// loneWitness is a coordinator that has an identity, and has committed two versions. It is restored from before the first, and
// all its areas but the rogue have new stores.
func loneWitness(t *testing.T, grid *pb.Grid) *history {
	h := &history{bench: newBench(t)}
	h.store[store.IdentityKey] = store.Entry{Key: store.IdentityKey, Value: []byte("random")}
	must(t, h.LoadGrid(t.Context(), grid))
	h.lead()
	for number := uint64(1); number <= 2; number++ {
		if h.submit(); number == 1 {
			h.backup = maps.Clone(h.store)
		}
		h.serve(h.obey)
		h.versions = append(h.versions, h.version(number))
	}
	h.restore()
	return h
}

// recoverFrom returns the versions that the coordinator ends with, or nil if it waits. Some areas may have their disks back.
func (h *history) recoverFrom(lie func(*pb.Recollection), back ...string) (versions []*pb.Version) {
	for range 3 {
		h.lead()
		answer := func(l letter) {
			memory := &pb.Recollection{Leaving: true}
			if after := l.GetRecall().GetAfterVersion(); l.area == "rogue" {
				memory = altered(h.memoryOf(l.area, 0), lie)
				memory.Installed = memory.Installed[min(int(after), len(memory.Installed)):]
			} else if slices.Contains(back, l.area) {
				memory = h.memoryOf(l.area, after)
			}
			h.reply(l, &pb.Report{Body: &pb.Report_Recollection{Recollection: memory}})
		}
		h.serve(answer)
		h.serve(answer)
	}
	latest, _ := publish.Ledger{Store: store.Reconciled(h.store)}.Latest(h.t.Context())
	for number := range latest {
		versions = append(versions, h.version(number+1).Version)
	}
	return versions
}

func (h *history) areItsVersions(got []*pb.Version) bool {
	return slices.EqualFunc(got, h.versions, func(got *pb.Version, want publish.Base) bool { return proto.Equal(got, want.Version) })
}

func truth(*pb.Recollection) {}

func TestTheFirstVersionIsRecoveredThoughItsOtherAreaHasANewStore(t *testing.T) {
	h := loneWitness(t, toy.Grid("rogue", "south"))
	if got := h.recoverFrom(truth); !h.areItsVersions(got) {
		t.Errorf("recovered %v instead of %v", got, h.versions)
	}
}

// An operator may yet find a backup of a new store's earlier one, or its old disk. A void version would stay void.
func TestATieThatTwoNewStoresHaveLostIsRecoveredOnceADiskIsBack(t *testing.T) {
	h := loneWitness(t, toy.Grid("rogue", "south", "west"))
	if got := h.recoverFrom(truth); got != nil {
		t.Fatalf("it did not wait, and has %v", got)
	}
	if got := h.recoverFrom(truth, "west"); !h.areItsVersions(got) {
		t.Errorf("recovered %v instead of %v", got, h.versions)
	}
}

func TestTheOnlyWitnessCannotForgeAVersion(t *testing.T) {
	forgeries := map[string]func(*pb.Holding){
		"other flows, with their digest": func(h *pb.Holding) { forge(h.Version) },
		"those without a voucher":        func(h *pb.Holding) { forge(h.Version); h.Version.Voucher = nil },
		"another run":                    func(h *pb.Holding) { h.Version.Key.Run = "invented" },
		"another horizon":                func(h *pb.Holding) { h.Version.Key.StartUnixMs++ },
		"another origin":                 func(h *pb.Holding) { h.Version.Origin.KeyDigestLow++ },
		"a tie the other way round":      func(h *pb.Holding) { h.Ties[0].FromArea, h.Ties[0].ToArea = h.Ties[0].ToArea, h.Ties[0].FromArea },
	}
	lies := map[string]func(*pb.Recollection){
		"the second version as the first": func(r *pb.Recollection) {
			r.Installed[0] = altered(r.Installed[1], func(h *pb.Holding) { h.Version.Number = 1 })
		},
		"a forgery after a void version": func(r *pb.Recollection) {
			r.Installed[0].Version = &pb.Version{Number: 1, Void: true}
			forge(r.Installed[1].Version)
		},
	}
	for name, forgery := range forgeries {
		lies[name+" in the first"] = func(r *pb.Recollection) { forgery(r.Installed[0]) }
		lies[name+" in the second"] = func(r *pb.Recollection) { forgery(r.Installed[1]) }
	}
	for name, lie := range lies {
		if got := loneWitness(t, toy.Grid("rogue", "south")).recoverFrom(lie); got != nil {
			t.Errorf("%s: recovered %v", name, got)
		}
	}
}
