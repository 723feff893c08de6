package coordinator

import (
	"math"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
)

// borderPrices gives an agreement's prices for a MWh, over the whole horizon. The periods before
// them keep the prices that the base version had, like its flows.
func borderPrices(grid *pb.Grid, agreed map[string]method.TiePrices, base []*pb.Price) (prices []*pb.Price) {
	for _, tie := range grid.Ties {
		own, found := agreed[tie.Name]
		if !found {
			continue
		}
		was, first := priceOf(tie.Name, base), int(grid.Periods)-len(own.Agreed)
		join := func(past, perPeriod []float64) []float64 {
			perMWh := publish.KeptPast(past, first)
			for _, price := range perPeriod {
				perMWh = append(perMWh, price*60/grid.PeriodMinutes)
			}
			return perMWh
		}
		price := &pb.Price{
			Tie: tie.Name, FromPerMwh: join(was.GetFromPerMwh(), own.From), ToPerMwh: join(was.GetToPerMwh(), own.To),
			PerMwh: was.GetPerMwh(), SpreadPerMwh: was.GetSpreadPerMwh(), Agreed: slices.Concat(make([]bool, first), own.Agreed),
		}
		copy(price.Agreed[:first], was.GetAgreed())
		publish.DeriveMiddles(price, first)
		prices = append(prices, price)
	}
	return prices
}

// keepHeldEnds gives each held area's ends their prices of the base version, since its plan is the same. Those of an
// area that has a tie with a reactance depended on the others' plans too, so they are no longer known. Nor are any if
// the run reopens periods.
func keepHeldEnds(prices, base []*pb.Price, grid *pb.Grid, held []string, first int, reopens bool) {
	kept := func(area string, perMWh []float64) []float64 {
		if reopens || slices.ContainsFunc(publish.TiesOf(area, grid), func(tie *pb.Tie) bool { return tie.Reactance != nil }) {
			perMWh = publish.KeptPast(perMWh, first)
		}
		return publish.KeptPast(perMWh, int(grid.Periods))
	}
	for _, tie := range grid.Ties {
		price, was := priceOf(tie.Name, prices), priceOf(tie.Name, base)
		if price == nil {
			continue
		}
		if slices.Contains(held, tie.FromArea) {
			price.FromPerMwh = kept(tie.FromArea, was.GetFromPerMwh())
		}
		if slices.Contains(held, tie.ToArea) {
			price.ToPerMwh = kept(tie.ToArea, was.GetToPerMwh())
		}
		publish.DeriveMiddles(price, first)
	}
}

// repriced takes an area's table of end prices. Whatever is missing or unusable is not known.
func repriced(area string, perMWh []float64, grid *pb.Grid, first int) *records.Repriced {
	stated := &records.Repriced{Area: area}
	if len(perMWh) == len(publish.TiesOf(area, grid))*(int(grid.Periods)-first) &&
		!slices.ContainsFunc(perMWh, func(price float64) bool { return math.Abs(price) > largestPrice }) {
		stated.PerMwh = perMWh
	}
	return stated
}

// largestPrice keeps the sums of stated prices finite.
const largestPrice = 1e100

// repriceEnds gives those to a held area's ends in the open periods. No neighbour has agreed to them.
func repriceEnds(prices []*pb.Price, grid *pb.Grid, stated *records.Repriced, first int) {
	ties, open := publish.TiesOf(stated.Area, grid), int(grid.Periods)-first
	perMWh := publish.KeptPast(repriced(stated.Area, stated.PerMwh, grid, first).PerMwh, len(ties)*open)
	for k, tie := range ties {
		price := priceOf(tie.Name, prices)
		if price == nil {
			continue
		}
		end := price.ToPerMwh
		if tie.FromArea == stated.Area {
			end = price.FromPerMwh
		}
		copy(end[first:], perMWh[k*open:][:open])
		clear(price.Agreed[first:])
		publish.DeriveMiddles(price, first)
	}
}

func priceOf(tie string, prices []*pb.Price) *pb.Price {
	if i := slices.IndexFunc(prices, func(price *pb.Price) bool { return price.Tie == tie }); i >= 0 {
		return prices[i]
	}
	return nil
}

// shadowPrices is borderPrices for the limits.
func shadowPrices(grid *pb.Grid, from int, agreed, base map[string][]float64) (prices []*pb.ShadowPrice) {
	for _, limit := range grid.Limits {
		open := agreed[limit.Name]
		if gridrules.IsRemoved(limit) {
			open = make([]float64, int(grid.Periods)-from)
		}
		perMWh := publish.KeptPast(base[limit.Name], int(grid.Periods)-len(open))
		for _, price := range open {
			perMWh = append(perMWh, price*60/grid.PeriodMinutes)
		}
		prices = append(prices, &pb.ShadowPrice{Limit: limit.Name, PerMwh: perMWh})
	}
	return prices
}

// physicalFlows extends an agreement's physical flows over the whole horizon in the same way.
func physicalFlows(grid *pb.Grid, agreed, base []*pb.Flow) (flows []*pb.Flow) {
	for _, flow := range agreed {
		var pastMW []float64
		if i := slices.IndexFunc(base, func(was *pb.Flow) bool { return was.Tie == flow.Tie }); i >= 0 {
			pastMW = base[i].Mw
		}
		flows = append(flows, &pb.Flow{Tie: flow.Tie, Mw: append(publish.KeptPast(pastMW, int(grid.Periods)-len(flow.Mw)), flow.Mw...)})
	}
	return flows
}
