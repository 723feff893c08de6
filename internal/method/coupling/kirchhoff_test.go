package coupling

import (
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// twoZones has a triangle of AC ties, one of which is open in period 1, and an HVDC tie to a second zone of
// two parallel ties. Area a has a line of reactance 0.2 between its ties, and the others are one bus each.
func twoZones(t *testing.T) *Coupling {
	grid := &pb.Grid{Periods: 2, Areas: []string{"a", "b", "c", "d", "e"}}
	for _, tie := range []struct {
		from, to          string
		reactance, lastMW float64
	}{{"a", "b", 0.1, 100}, {"b", "c", 0.1, 100}, {"a", "c", 0.1, 0}, {"c", "d", 0, 100}, {"d", "e", 0.1, 100}, {"e", "d", 0.3, 100}} {
		limitMW := []float64{100, tie.lastMW}
		public := &pb.Tie{Name: tie.from + tie.to, FromArea: tie.from, ToArea: tie.to, LimitMw: limitMW, ReverseLimitMw: limitMW}
		if tie.reactance != 0 {
			public.Reactance = proto.Float64(tie.reactance)
		}
		grid.Ties = append(grid.Ties, public)
	}
	c := New(grid, 0)
	if err := c.Describe(0, []float64{0.05, -0.05, -0.05, 0.05}); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestPhysicalFlowsDivideByReactance(t *testing.T) {
	c := twoZones(t)
	// 50 MW go from a to b, half from each of a's buses. With f on the direct tie, the angles round
	// the loop sum to 0.1·f − 0.2·(50 − f) + 0.2·(f − 25), which is zero at 30 MW.
	scheduleMW := table.Zeros(len(c.Ties), 2)
	scheduleMW[0], scheduleMW[3], scheduleMW[4] = []float64{50, 50}, []float64{7, 7}, []float64{40, 40}
	want := table.Table{{30, 50}, {-20, 0}, {20, 0}, {7, 7}, {30, 30}, {-10, -10}}
	got := c.Physical(scheduleMW)
	if want.Map(func(k, t int) float64 { return got[k][t] - want[k][t] }).Largest() > 1e-9 {
		t.Errorf("got %v, want %v", got[:len(want)], want)
	}
}

// The clearing is optimal if its flows are allowed, and no allowed flows are worth more at its multipliers.
func TestAClearingObeysTheLawAndItsMultipliersProveItOptimal(t *testing.T) {
	c := twoZones(t)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func(rows int, size float64) table.Table {
			return table.Of(rows, 2, func(int, int) float64 { return size * random.NormFloat64() })
		}
		var curves []Curve
		for area, ends := range c.Ends {
			curve := Curve{ExportsMW: draw(len(ends), 80), Multipliers: draw(len(ends), 10), MarketFlows: len(c.Meshes[area].Ends)}
			curve.Net, curve.Own = []float64{0.1, 1}, curve.ExportsMW.Map(func(int, int) float64 { return math.Exp(2*random.NormFloat64() - 3) })
			for _, rows := range []table.Table{curve.ExportsMW[len(ends)-2:], curve.Multipliers[len(ends)-2:]} {
				rows[1] = []float64{-rows[0][0], -rows[0][1]} // Market flows sum to zero.
			}
			curve.Own[len(ends)-1] = curve.Own[len(ends)-2]
			curves = append(curves, curve)
		}
		flowsMW, worth := c.clearAfresh(curves, table.Zeros(len(c.Ties), 2)), 0.0
		physicalMW, prices := c.Physical(flowsMW), draw(len(c.Ties), 10)
		if off := flowsMW.Map(func(k, t int) float64 { return flowsMW[k][t] - physicalMW[k][t] }).Largest(); off > 1e-6 {
			t.Fatalf("seed %d: the flows are %g MW from the law", seed, off)
		}
		var multipliers, consistent []table.Table
		paid := 0.0
		for area, curve := range curves {
			exportsMW := c.Exports(area, flowsMW)
			multipliers, consistent = append(multipliers, curve.MultipliersAt(exportsMW)), append(consistent, c.Rows(area, prices))
			worth, paid = worth+multipliers[area].Dot(exportsMW), paid+consistent[area].Dot(exportsMW)
		}
		if bound := c.Bound(multipliers, nil); math.Abs(bound-worth) > 1e-3 {
			t.Fatalf("seed %d: the flows are worth %g, and the best %g", seed, worth, bound)
		}
		if bound := c.Bound(consistent, nil); math.Abs(paid) > 1e-5 || bound > 1e-3 {
			t.Fatalf("seed %d: at any prices the payments must cancel, but they are %g and at most %g", seed, paid, bound)
		}
	}
}
