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
	"tieline/internal/testonly/toy"
)

// history is a coordinator that has committed three versions, and was backed up after the first.
type history struct {
	*bench
	backup   storetest.Memory
	versions []publish.Base
	// unaware lists the areas that have yet to hear of the last decision.
	unaware []string
	// seal and originKey are what the areas were given when they last prepared.
	seal      *pb.Token
	originKey []uint64
}

func newHistory(t testing.TB) *history {
	h := &history{bench: newBench(t), unaware: []string{"west"}}
	must(t, h.LoadGrid(t.Context(), toy.Grid("rogue", "south", "west")))
	h.lead()
	for number := uint64(1); number <= 3; number++ {
		h.submit()
		h.serve(func(l letter) {
			if prepare := l.GetOrder().GetPrepare(); prepare != nil {
				h.seal, h.originKey = prepare.Seal, prepare.OriginKey
			}
			h.obey(l)
		})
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
	memory := &pb.Recollection{HighestEpoch: 1}
	for _, base := range h.versions {
		ties, version := publish.TiesOf(area, base.Basis.Grid), proto.CloneOf(base.Version)
		version.Flows = publish.FlowsOn(ties, version.Flows)
		holding := &pb.Holding{Version: version, Ties: ties}
		if slices.Contains(h.unaware, area) && version.Number == 3 {
			version.Number, version.Secret, holding.Seal, memory.Prepared = 0, nil, h.seal, []*pb.Holding{holding}
			version.Origin, version.OriginSignature, holding.OriginKey = nil, nil, h.originKey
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

		latest, err := publish.Ledger{Store: store.Reconciled(h.store)}.Latest(t.Context())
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
	"another secret":              func(r *pb.Recollection) { r.Installed[0].Version.Secret = &pb.Token{} },
	"another origin":              func(r *pb.Recollection) { r.Installed[0].Version.Origin.SubmittedUnixMs++ },
	"another signature":           func(r *pb.Recollection) { r.Installed[0].Version.OriginSignature = []uint64{1} },
	"a holding is empty":          func(r *pb.Recollection) { r.Installed[0].Reset() },
	"another flow":                func(r *pb.Recollection) { r.Installed[0].Version.Flows[0].Mw[0]++ },
	"a tie ends elsewhere":        func(r *pb.Recollection) { r.Installed[0].Ties[0].ToArea = "west" },
	"a tie more":                  func(r *pb.Recollection) { r.Installed[0].Ties = append(r.Installed[0].Ties, &pb.Tie{}) },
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
	version.Key.Digest = publish.Digest(version.Flows)
}

// restoredWithOneWitness returns the third version as a restored coordinator has it, if only the rogue claims to have heard of it.
func restoredWithOneWitness(t *testing.T, secret func(*history) *pb.Token) (got, claimed *pb.Version) {
	h := newHistory(t)
	claim := h.memoryOf("rogue", 1)
	claim.Installed[1].Version.Secret = secret(h)
	h.restore()
	h.unaware = []string{"south", "west"}
	h.recover(claim)

	third, _ := publish.Ledger{Store: store.Reconciled(h.store)}.Base(t.Context(), 3)
	return third.Version, h.versions[2].Version
}

// All three areas prepared plans for a third version, and its run was refused just before the coordinator was lost.
func TestOneAreaCannotHaveARefusedRunCommitted(t *testing.T) {
	for name, guess := range map[string]func(*history) *pb.Token{
		"nothing":           func(*history) *pb.Token { return nil },
		"the seal":          func(h *history) *pb.Token { return h.seal },
		"an earlier secret": func(h *history) *pb.Token { return h.versions[1].Version.Secret },
	} {
		if got, claimed := restoredWithOneWitness(t, guess); proto.Equal(got.GetKey(), claimed.Key) {
			t.Errorf("the run was committed on the word of an area that showed %s", name)
		}
	}
}

func TestAVersionOfWhichOnlyOneAreaHeardIsRecovered(t *testing.T) {
	told := func(h *history) *pb.Token { return h.versions[2].Version.Secret }
	if got, claimed := restoredWithOneWitness(t, told); !proto.Equal(got, claimed) {
		t.Errorf("recovered %v instead of %v", got, claimed)
	}
}

func (h *history) restore() {
	clear(h.store)
	maps.Copy(h.store, h.backup)
	h.store[store.RestoredKey] = store.Entry{Key: store.RestoredKey}
}

func TestOneAreaCannotEraseOrForgeTheOriginOfAVersion(t *testing.T) {
	for name, lie := range map[string]func(*pb.Version){
		"none":         func(v *pb.Version) { v.Origin, v.OriginSignature = nil, nil },
		"no signature": func(v *pb.Version) { v.OriginSignature = nil },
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
