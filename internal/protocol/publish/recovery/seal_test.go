package recovery

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// limited has one version, with a gap bound of 3% and so many limits over 192 periods, of which so many always bind.
func limited(limits, binding int) past {
	base, random := past{}.then(founding, two)[0], rand.New(rand.NewPCG(1, 1))
	proposal := &records.Proposal{Key: base.Version.Key, Flows: base.Version.Flows, Basis: proto.CloneOf(base.Basis), GapBound: 0.03, WideGap: true}
	basis := proposal.Basis
	basis.Grid.Periods = 192
	for i := range limits {
		price := &pb.ShadowPrice{Limit: fmt.Sprint("interface-", i), PerMwh: make([]float64, 192)}
		for period := 0; i < binding && period < 192; period++ {
			price.PerMwh[period] = 100 * random.Float64()
		}
		basis.Grid.Limits, basis.ShadowPrices = append(basis.Grid.Limits, &pb.Limit{Name: price.Limit}), append(basis.ShadowPrices, price)
	}
	founding.Draft(proposal, founding.Service(), &pb.Version{}, "seed")
	return past{founding.Certified(&pb.Run{Decided: timestamppb.Now()}, proposal)}
}

func (p past) rebuiltDetail(t *testing.T, areas Recollections) *pb.GetDetailResponse {
	restored := p[:0].backup(t)
	if _, err := restored.recover(t, areas); err != nil {
		t.Fatal(err)
	}
	detail, err := ledger.Ledger{Store: restored}.VersionDetail(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	return detail
}

func TestARebuiltVersionHasItsShadowPrices(t *testing.T) {
	for _, size := range [][2]int{{0, 0}, {1, 1}, {2000, 100}} {
		p := limited(size[0], size[1])
		areas := p.memories("a", "b")
		slices.Reverse(areas["a"].Installed[0].Version.Sealed) // One true copy is enough.
		got := p.rebuiltDetail(t, areas)
		if basis := (&records.Basis{Grid: got.Grid, ShadowPrices: got.Run.ShadowPrices, Scenario: p[0].Basis.Scenario}); !proto.Equal(basis, p[0].Basis) || got.LimitsLost {
			t.Errorf("of %d limits it has %d, and %d prices", size[0], len(got.Grid.Limits), len(got.Run.ShadowPrices))
		}
		if run := got.Run; run.GapBound != 0.03 || !run.WideGap || run.NoGapBound != "" {
			t.Errorf("with %d limits the gap bound is %v: %s", size[0], run.GapBound, run.NoGapBound)
		}
	}
}

func TestShadowPricesThatWereNotSealedAreSaidToBeLost(t *testing.T) {
	tooMany, earlier := limited(300, 300), limited(1, 1)
	earlier[0].Version.Sealed = nil
	for _, p := range []past{tooMany, earlier} {
		if got := p.rebuiltDetail(t, p.memories("a", "b")); !got.LimitsLost || len(got.Run.ShadowPrices) > 0 {
			t.Errorf("it has %d prices, and lost is %v", len(got.Run.ShadowPrices), got.LimitsLost)
		}
	}
}

func TestASealShowsAnAreaNothing(t *testing.T) {
	slack, tight := limited(20, 0)[0].PartFor("a"), limited(20, 20)[0].PartFor("a")
	if len(slack.Sealed) != len(tight.Sealed) {
		t.Errorf("its length, %d or %d, says whether limits bind", len(slack.Sealed), len(tight.Sealed))
	}
	if bytes.Contains(publish.Encode(slack), []byte("interface")) || slices.Contains(slack.Sealed, 0) || publish.Secret("a guess").Unseal(tight, tight.Sealed) != nil {
		t.Error("it can be read without the coordinator's secret")
	}
}

func BenchmarkSeal(b *testing.B) {
	for _, limits := range []int{0, 20, 2000} {
		base := limited(limits, 10)[0]
		b.Run(fmt.Sprint(limits), func(b *testing.B) {
			for b.Loop() {
				founding.Seal(base.Version, &records.Proposal{Basis: base.Basis})
			}
			b.ReportMetric(float64(8*len(base.Version.Sealed)), "bytes")
		})
	}
}
