package publish

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// A name alone does not identify a tie from one version to the next, since grid.json may give it other ends. So whatever
// a run takes over from a version passes through this file, which moves it to the run's horizon and signs it as the run's grid does.

// joining is a tie, or a record of one.
type joining interface {
	GetName() string
	GetFromArea() string
	GetToArea() string
}

// Direction is 1 if two ties have the same name and ends, and -1 if the ends are swapped. It is 0 for different ties.
func Direction(was, now joining) float64 {
	switch {
	case was.GetName() != now.GetName():
	case was.GetFromArea() == now.GetFromArea() && was.GetToArea() == now.GetToArea():
		return 1
	case was.GetFromArea() == now.GetToArea() && was.GetToArea() == now.GetFromArea():
		return -1
	}
	return 0
}

// FlowsIn returns the version's flows on the ties that a later grid still has, from the start of its horizon and for as
// far as they reach.
func (b Base) FlowsIn(grid *pb.Grid) []*pb.Flow {
	return aligned(b, grid, b.Version.GetFlows(), alignedFlow)
}

// PhysicalFlowsIn is FlowsIn for the version's physical flows.
func (b Base) PhysicalFlowsIn(grid *pb.Grid) []*pb.Flow {
	return aligned(b, grid, b.Basis.GetPhysicalFlows(), alignedFlow)
}

// PricesIn is FlowsIn for the version's border prices.
func (b Base) PricesIn(grid *pb.Grid) []*pb.Price {
	return aligned(b, grid, PricesOf(b.Version.GetFlows(), b.Basis), alignedPrice)
}

func aligned[T interface{ GetTie() string }](b Base, grid *pb.Grid, items []T, align func(item T, shift int, direction float64) T) (kept []T) {
	shift, leadsIn := b.Shift(HorizonOf(grid, grid.GetStart()))
	for _, item := range items {
		was, now := TieNamed(b.Basis.GetGrid().GetTies(), item.GetTie()), TieNamed(grid.GetTies(), item.GetTie())
		if direction := Direction(was, now); leadsIn && now != nil && direction != 0 {
			kept = append(kept, align(item, shift, direction))
		}
	}
	return kept
}

func alignedFlow(flow *pb.Flow, shift int, direction float64) *pb.Flow {
	return &pb.Flow{Tie: flow.Tie, Mw: signed(shifted(flow.Mw, shift), direction)}
}

func alignedPrice(price *pb.Price, shift int, direction float64) *pb.Price {
	from, to := shifted(price.FromPerMwh, shift), shifted(price.ToPerMwh, shift)
	if direction < 0 {
		from, to = to, from
	}
	return &pb.Price{
		Tie: price.Tie, FromPerMwh: from, ToPerMwh: to, Agreed: shifted(price.Agreed, shift),
		PerMwh: shifted(price.PerMwh, shift), SpreadPerMwh: signed(shifted(price.SpreadPerMwh, shift), direction),
	}
}

func shifted[T any](series []T, shift int) []T { return series[min(shift, len(series)):] }

func signed(series []float64, direction float64) []float64 {
	if direction > 0 {
		return series
	}
	turned := make([]float64, len(series))
	for t, value := range series {
		turned[t] = 0 - value // which leaves a zero without a sign
	}
	return turned
}

// ShadowPricesIn is FlowsIn for the version's shadow prices, by limit.
func (b Base) ShadowPricesIn(grid *pb.Grid) map[string][]float64 {
	prices := map[string][]float64{}
	if shift, leadsIn := b.Shift(HorizonOf(grid, grid.GetStart())); leadsIn {
		was, now := LimitedTies(b.Basis.GetGrid()), LimitedTies(grid)
		for _, price := range b.Basis.GetShadowPrices() {
			if isSameLimit(was[price.Limit], now[price.Limit]) {
				prices[price.Limit] = shifted(price.PerMwh, shift)
			}
		}
	}
	return prices
}

// isSameLimit lets a limit's weights change, as a flow-based row's do every day. But it must still weigh on one of its ties.
// Nor may it have shrunk to one area's own, since that area would be shown prices that came from other borders.
func isSameLimit(was, now []*pb.Tie) bool {
	k := slices.IndexFunc(now, func(tie *pb.Tie) bool { return Direction(TieNamed(was, tie.Name), tie) != 0 })
	if k < 0 {
		return len(was)+len(now) == 0
	}
	allEndIn := func(area string, ties []*pb.Tie) bool { return len(TiesOf(area, &pb.Grid{Ties: ties})) == len(ties) }
	return !slices.ContainsFunc([]string{now[k].FromArea, now[k].ToArea}, func(area string) bool { return allEndIn(area, now) && !allEndIn(area, was) })
}

// LimitedTies returns, by limit, the ties on which it weighs, whether directly or through an area's net export.
func LimitedTies(grid *pb.Grid) map[string][]*pb.Tie {
	limited := map[string][]*pb.Tie{}
	for _, limit := range grid.GetLimits() {
		ties, areas := weighed(limit.Ties), weighed(limit.NetExports)
		for _, tie := range grid.Ties {
			if ties[tie.Name] || areas[tie.FromArea] || areas[tie.ToArea] {
				limited[limit.Name] = append(limited[limit.Name], tie)
			}
		}
	}
	return limited
}

func weighed(weights []*pb.Limit_Weight) map[string]bool {
	names := map[string]bool{}
	for _, weight := range weights {
		names[weight.Name] = true
	}
	return names
}
