package hostile

import (
	"maps"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/testonly/toy"
)

// history is a coordinator that has committed three versions, and was backed up after the first.
type history struct {
	*bench
	backup   storetest.Memory
	versions []publish.Base
	// unaware lists the areas that have yet to hear of the last decision.
	unaware []string
}

func newHistory(t testing.TB) *history {
	h := &history{bench: newBench(t), unaware: []string{"west"}}
	must(t, h.LoadGrid(t.Context(), toy.Grid("rogue", "south", "west")))
	h.lead()
	for number := uint64(1); number <= 3; number++ {
		h.submit()
		h.serve(h.obey)
		if h.versions = append(h.versions, h.version(number)); number == 1 {
			h.backup = maps.Clone(h.store)
		}
	}
	return h
}

func (h *history) version(number uint64) publish.Base {
	base, err := h.Ledger.Base(h.t.Context(), number)
	must(h.t, err)
	return base
}

// memoryOf is an honest area's reply to a Recall.
func (h *history) memoryOf(area string, after uint64) *pb.Recollection {
	memory := &pb.Recollection{HighestEpoch: 1, Service: h.versions[0].Version.Certificate.Service}
	for _, base := range h.versions {
		version := proto.CloneOf(base.Version)
		version.Ties = publish.TiesOf(area, proto.CloneOf(base.Basis.Grid))
		version.Flows, version.Salts = publish.SaltedFlowsOn(version.Ties, version.Flows, version.Salts)
		holding := &pb.Holding{Version: version}
		if slices.Contains(h.unaware, area) && version.Number == 3 {
			memory.Prepared = []*pb.Holding{{Version: &pb.Version{Key: version.Key, Flows: version.Flows, Salts: version.Salts}, Ties: version.Ties}}
		} else if memory.InstalledVersion = version.Number; version.Number > after {
			memory.Installed = append(memory.Installed, holding)
		}
	}
	return memory
}

// recover gives a restored coordinator a few terms. The rogue is honest if there is no lie.
func (h *history) recover(lie *pb.Recollection) {
	for range 3 {
		before := h.epoch
		if h.lead(); h.epoch <= before {
			h.t.Fatalf("epoch %d follows %d", h.epoch, before)
		}
		answer := func(l letter) {
			memory := h.memoryOf(l.area, l.GetRecall().GetAfterVersion())
			if l.area == "rogue" && lie != nil {
				memory = lie
			}
			h.reply(l, &pb.Report{Body: &pb.Report_Recollection{Recollection: memory}})
		}
		h.serve(answer) // The recalls.
		h.serve(answer) // The step that it takes with the replies.
	}
}

// FuzzRecollections has one area tell a restored coordinator anything at all, and later the truth.
// The coordinator may wait meanwhile, but must end with the true history.
func FuzzRecollections(f *testing.F) {
	truth := newHistory(f).memoryOf("rogue", 1)
	f.Add(encode(f, truth))
	for _, name := range slices.Sorted(maps.Keys(lies)) {
		f.Add(encode(f, altered(truth, lies[name])))
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		lie, h := decode(t, wire, &pb.Recollection{}), newHistory(t)
		h.restore()
		h.recover(lie)
		h.recover(nil)

		latest, err := ledger.Ledger{Store: store.Reconciled(h.store)}.Latest(t.Context())
		if err != nil || latest != 3 {
			t.Fatalf("the latest version is %d: %v", latest, err)
		}
		for _, want := range h.versions {
			got := h.version(want.Version.Number)
			sameTies := slices.EqualFunc(got.Basis.GetGrid().GetTies(), want.Basis.Grid.Ties, func(a, b *pb.Tie) bool {
				return a.Name == b.Name && a.FromArea == b.FromArea && a.ToArea == b.ToArea
			})
			if !proto.Equal(got.Version, want.Version) || !sameTies {
				t.Errorf("recovered %v instead of %v", got, want)
			}
		}
	})
}

var lies = map[string]func(*pb.Recollection){
	"it remembers nothing":        func(r *pb.Recollection) { r.Reset() },
	"the last epoch there is":     func(r *pb.Recollection) { r.HighestEpoch = math.MaxUint64 },
	"the last version there is":   func(r *pb.Recollection) { r.InstalledVersion = math.MaxUint64 },
	"a version is void":           func(r *pb.Recollection) { r.Installed[0].Version.Void = true },
	"a version has no key":        func(r *pb.Recollection) { r.Installed[0].Version.Key = nil },
	"a version repeats the first": func(r *pb.Recollection) { r.Installed[1].Version.Repeats = 1 },
	"another nonce":               func(r *pb.Recollection) { r.Installed[0].Version.Certificate.Nonce = &pb.Token{} },
	"another service":             func(r *pb.Recollection) { r.Service = &pb.Token{} },
	"no salts":                    func(r *pb.Recollection) { r.Installed[0].Version.Salts = nil },
	"a far later version":         func(r *pb.Recollection) { r.Last = &pb.Version{Number: 99, Certificate: &pb.Certificate{}} },
	"another origin":              func(r *pb.Recollection) { r.Installed[0].Version.Origin.SubmittedUnixMs++ },
	"another signature":           func(r *pb.Recollection) { r.Installed[0].Version.Certificate.Signature = []uint64{1} },
	"a holding is empty":          func(r *pb.Recollection) { r.Installed[0].Reset() },
	"another flow":                func(r *pb.Recollection) { r.Installed[0].Version.Flows[0].Mw[0]++ },
	"a tie ends elsewhere":        func(r *pb.Recollection) { r.Installed[0].Version.Ties[0].ToArea = "west" },
	"a tie more":                  func(r *pb.Recollection) { r.Installed[0].Version.Ties = append(r.Installed[0].Version.Ties, &pb.Tie{}) },
	"a flow more": func(r *pb.Recollection) {
		r.Installed[0].Version.Flows = append(r.Installed[0].Version.Flows, &pb.Flow{})
	},
	"other flows, with their digest": func(r *pb.Recollection) { forge(r.Installed[0].Version) },
	"a version more, with its digest": func(r *pb.Recollection) {
		r.InstalledVersion++
		r.Installed = append(r.Installed, altered(r.Installed[1], func(h *pb.Holding) { h.Version.Number++; forge(h.Version) }))
	},
	"a void version more": func(r *pb.Recollection) {
		r.InstalledVersion++
		r.Installed = append(r.Installed, &pb.Holding{Version: &pb.Version{Number: r.InstalledVersion, Void: true}})
	},
}

func forge(version *pb.Version) {
	version.Flows[0].Mw[0]++
	version.Key.Digest, version.Certificate = plainDigest(version.Flows), nil
}

func TestAVersionOfWhichOnlyOneAreaHeardIsRecovered(t *testing.T) {
	h := newHistory(t)
	h.restore()
	h.unaware = []string{"south", "west"}
	if h.recover(nil); !proto.Equal(h.version(3).Version, h.versions[2].Version) {
		t.Errorf("recovered %v instead of %v", h.version(3).Version, h.versions[2].Version)
	}
}

func (h *history) restore() {
	clear(h.store)
	maps.Copy(h.store, h.backup)
	h.store[store.RestoredKey] = store.Entry{Key: store.RestoredKey}
}

func TestOneAreaCannotEraseOrForgeTheOriginOfAVersion(t *testing.T) {
	for name, lie := range map[string]func(*pb.Version){
		"none":         func(v *pb.Version) { v.Origin = nil },
		"no signature": func(v *pb.Version) { v.Certificate.Signature = nil },
		"another time": func(v *pb.Version) { v.Origin.DecidedUnixMs++ },
		"no such time": func(v *pb.Version) { v.Origin.DecidedUnixMs = math.MaxInt64 },
		"another key":  func(v *pb.Version) { v.Origin.KeyDigestLow++ },
	} {
		for _, unaware := range [][]string{nil, {"west"}, {"south", "west"}} {
			h := newHistory(t)
			h.unaware = unaware
			claim := h.memoryOf("rogue", 1)
			lie(claim.Installed[1].Version)
			h.restore()
			h.recover(claim)
			h.recover(nil)
			if got, want := h.version(3).Version, h.versions[2].Version; !proto.Equal(got, want) {
				t.Errorf("%s, with %v unaware: recovered the origin %v instead of %v", name, unaware, got.Origin, want.Origin)
			}
		}
	}
}
