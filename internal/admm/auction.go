package admm

import (
	"cmp"
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// Every area called searches for a commitment with which it closes the whole gap alone, and bids
// the rise in its optimality residual. The best bids win, and the others keep the commitments that
// they had. Were all to respond at once, a dozen units would start where one will do.

// reserveShare of the value traded is the most that a second auction pays for a repair.
const reserveShare = 0.02

// A bidder is an area's part in one auction.
type bidder struct {
	Area      int
	TargetsMW table
	Released  []bool
	// What it had before, which it keeps if it loses.
	State     uint64
	Latest    point
	Short     []bool
	Residual  float64
	Confirmed bool
}

// inviteAll makes the areas that the calls name the auction's only bidders.
func (r *Run) inviteAll(calls []call) {
	r.Repairing.Bidders = nil
	for index := range r.Areas {
		if b := r.invite(index, calls); b != nil {
			r.Repairing.Bidders = append(r.Repairing.Bidders, b)
		}
	}
}

// invite stretches an area's own share of each gap to the whole. It returns nil if none calls it.
func (r *Run) invite(index int, calls []call) *bidder {
	a, attempts := r.Areas[index], r.Repairing.Attempts
	b := &bidder{
		Area: index, State: a.State, Latest: a.Latest, Short: a.Short, Residual: a.Residual, Confirmed: a.Confirmed,
		Released: make([]bool, r.Periods),
	}
	stretch := make([]float64, r.Periods)
	for t, c := range calls {
		if !slices.Contains(c.Areas, a) {
			continue
		}
		if ownMW := a.shareMW(r.Repairing.MismatchesMW, t); ownMW > 0 {
			stretch[t] = c.MW / ownMW
		}
		release(b.Released, t, 1<<min(attempts[t], 5))
	}
	if !slices.Contains(b.Released, true) {
		return nil
	}
	b.TargetsMW = tabulate(len(a.Ends), r.Periods, func(i, t int) float64 {
		return a.Latest.ExportsMW[i][t] - stretch[t]*r.Repairing.MismatchesMW[a.Ends[i].Tie][t]
	})
	return b
}

// release marks a period, and so many on each side: minimum times tie it to its neighbours.
func release(released []bool, t, margin int) {
	for s := max(t-margin, 0); s < min(t+margin+1, len(released)); s++ {
		released[s] = true
	}
}

// repair collects the bids, awards the gaps, and settles again from the start.
func (r *Run) repair() {
	if !r.poll(r.biddingTask) {
		return
	}
	if r.inviteAnchored(r.award()) {
		r.enter(stageRepair)
		return
	}
	r.resumeSettling()
}

func (r *Run) biddingTask(a *area) *pb.Task {
	attempt := slices.Max(r.Repairing.Attempts)
	for _, b := range r.Repairing.Bidders {
		if r.Areas[b.Area] == a {
			return &pb.Task{
				Kind:      pb.Task_KIND_RECOMMIT,
				TargetsMw: b.TargetsMW.flatten(),
				Release:   b.Released,
				Variation: uint32(attempt - 1),
			}
		}
	}
	return nil
}

// award takes bids, cheapest first, for as long as they close what is still open. It reports
// whether it took any.
func (r *Run) award() (awarded bool) {
	bidders := slices.Clone(r.Repairing.Bidders)
	slices.SortStableFunc(bidders, func(one, other *bidder) int { return cmp.Compare(r.bid(one), r.bid(other)) })
	openMW := slices.Clone(r.Repairing.GapMW)
	for _, b := range bidders {
		a := r.Areas[b.Area]
		if !r.wins(b, openMW) {
			a.State, a.Latest, a.Short = b.State, b.Latest, b.Short
			a.Residual, a.Confirmed = b.Residual, b.Confirmed
			continue
		}
		awarded = true
		for t := range openMW {
			openMW[t] = max(openMW[t]-r.closedMW(b, t), 0)
		}
		if a.Anchored {
			a.Pinned, a.Curve.ExportsMW = true, a.Latest.ExportsMW
		}
	}
	return awarded
}

func (r *Run) wins(b *bidder, openMW []float64) bool {
	a := r.Areas[b.Area]
	if !a.Recommitted && !a.Anchored {
		return false
	}
	if slices.Contains(b.Short, true) {
		return true // nobody else can cover its own shortfall
	}
	offeredMW, neededMW := 0.0, 0.0
	for t := range openMW {
		offeredMW += r.closedMW(b, t)
		neededMW += min(r.closedMW(b, t), openMW[t])
	}
	reserve := r.reservePrice()
	if a.Anchored {
		reserve *= anchoredReserve
	}
	return neededMW > offeredMW/4 && a.Residual <= reserve
}

// reservePrice keeps a desperate bid from winning before a wider search has been tried.
func (r *Run) reservePrice() float64 {
	setbacks := slices.Max(r.Repairing.Attempts) + r.Committing.Passes - 3
	return reserveShare * r.Pricing.Traded * math.Pow(4, float64(setbacks))
}

// bid is the price of a MW of the gaps closed. Among bids that are free, the larger help wins.
func (r *Run) bid(b *bidder) float64 {
	closedMW := exactMW
	for t := range r.Periods {
		closedMW += r.closedMW(b, t)
	}
	return (r.Areas[b.Area].Residual + r.TypicalPrice) / closedMW
}

func (r *Run) closedMW(b *bidder, t int) float64 {
	before := distanceMW(b.Latest.ExportsMW, b.TargetsMW, t)
	after := distanceMW(r.Areas[b.Area].Latest.ExportsMW, b.TargetsMW, t)
	if before-after < exactMW {
		return 0
	}
	return min(before-after, r.Repairing.GapMW[t])
}
