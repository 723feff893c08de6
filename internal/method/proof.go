package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/branchprice"
	"tieline/internal/method/table"
)

// A proof is a search of all the schedules of a tiny study by branch and price. It belongs to an equilibrium, since each area
// counts its costs from the bound that it proved there. The stage in prove.go works on it. journal/branch-and-price.md has the measurements.
type proof struct {
	Tree *branchprice.Tree
	// States has, by area, the one that holds that bound. Every alternative starts from it.
	States []uint64
	// Offset turns the sum of those costs into a gap as in gap.go.
	Offset float64
	// Cheapest is that sum for the cheapest agreement, or infinite.
	Cheapest float64
	// FirstMW has flows to be tried before any others, until a branch takes them. FirstIsHeld says that they are the base version's.
	FirstMW     table.Table
	FirstIsHeld bool
	Rounds      int
	// NarrowedAt is the last of those in which the gap fell by a tenth, to NarrowedTo.
	NarrowedAt int
	NarrowedTo float64
	// SoughtAt is the number of columns that the slow areas had when an idle branch last sought an agreement.
	SoughtAt int
	// Over says that no branch works on it any more, and Incomplete that some part of the tree was given up.
	Over, Incomplete bool
	// Sweep is set once the tree has only a window of the periods.
	Sweep *sweep
}

func (m *market) canProve(r *Run) bool {
	return !r.tooLongToProve() && m.givesColumns(r, m.settings.Proof.MostRows)
}

// givesColumns reports whether every area gives alternatives, and the master programme is small.
func (m *market) givesColumns(r *Run, mostRows int) bool {
	rows := 0
	for _, a := range m.Areas {
		if rows += m.links(a) * m.coupling.Periods; a.Alternatives == pb.Answer_ALTERNATIVES_UNSPECIFIED && !r.isHeld(a.Index) {
			return false
		}
	}
	return 0 < rows && rows <= mostRows
}

// links counts parallel circuits once where only the area's draw matters to it.
func (m *market) links(a *area) int {
	if a.Alternatives != pb.Answer_ALTERNATIVES_BY_DRAW {
		return len(a.Ends)
	}
	neighbours := map[*area]bool{}
	for i := range a.Ties {
		other, _ := m.neighbour(a, i)
		neighbours[other] = true
	}
	return len(neighbours) + len(a.Ends) - a.Ties
}

// worthAProof holds once in the life of an equilibrium, in place of the first attempts to improve.
func worthAProof(b *branch) bool {
	return b.isMain() && b.run.awaitsProof() && !b.run.timeIsUp()
}

func newProof(r *Run, m *market) *proof {
	s, bound := r.Settings.Proof, table.Each(m.Areas, func(a *area) table.Table { return a.BoundMultipliers })
	p := &proof{Offset: m.coupling.Bound(bound, m.BoundLimitPrices), Cheapest: math.Inf(1), NarrowedTo: math.Inf(1)}
	root := branchprice.Node{Bound: r.Equilibrium.unavoidable() - p.Offset, Estimate: math.Inf(-1), Premium: p.firstPremium(r)}
	var areas []branchprice.Area
	for _, a := range m.Areas {
		own := branchprice.Area{ByDraw: a.Alternatives == pb.Answer_ALTERNATIVES_BY_DRAW, SplitsDraw: !a.IntegerOnly && a.Ties > 1}
		center := table.Of(len(a.Ends)+1, m.coupling.Periods, func(i, t int) float64 {
			switch isDraw := i == len(a.Ends); {
			case own.ByDraw && isDraw:
				return a.BoundMultipliers[:a.Ties].Net(t) / float64(a.Ties)
			case own.ByDraw || isDraw:
				return 0
			}
			return a.BoundMultipliers[i][t]
		})
		areas, root.Center, p.States = append(areas, own), append(root.Center, center), append(p.States, a.State)
	}
	if p.Tree = branchprice.New(areas, root, m.TypicalPrice, s.FirstRadius*m.TypicalPrice); r.Best == nil {
		p.FirstMW, p.FirstIsHeld = r.Base.FlowsMW, true
		return p
	}
	if p.FirstMW, p.FirstIsHeld = r.Best.FlowsMW, r.Best.Held; !r.Best.EarlierBounds {
		p.Cheapest = r.gapToBeat() - p.Offset
	}
	r.Best.Score = max(r.Best.Score, r.Best.GapBound+r.proofTolerance()) // The same flows must win once their gap is known more finely.
	return p
}

// firstPremium is above any price that the run has met.
func (p *proof) firstPremium(r *Run) float64 {
	s, m := r.Settings.Proof, r.Equilibrium.Market
	return max(s.FirstPremium*m.TypicalPrice, s.PremiumGrowth*m.largestPrice())
}

// openProof returns the one that is under way, or nil.
func (r *Run) openProof() *proof {
	if e := r.Equilibrium; e != nil && e.Proof != nil && !e.Proof.Over {
		return e.Proof
	}
	return nil
}

// awaitsProof reports whether one is under way, or is yet to come.
func (r *Run) awaitsProof() bool {
	e := r.Equilibrium
	return r.openProof() != nil || e.Proof == nil && e.Market.canProve(r) || r.worthASweep()
}

// searchedEverySchedule reports whether a proof has ended with an agreement, and has left nothing to try. An engine that proves no
// bound may have missed the optimum, so beside one that holds only if nothing suggests that the agreement is far too dear.
func (r *Run) searchedEverySchedule() bool {
	p := r.Equilibrium.Proof
	return p != nil && r.Best != nil && len(p.Tree.Nodes) == 0 && !p.Incomplete && (r.hasBound() || !r.doubtful())
}

func provenGoodEnough(b *branch) bool { return pricesHaveConverged(b) && goodEnough(b) }

// proofTolerance is the gain for which a node is no longer searched. It widens to end a tree that keeps growing. The root is only
// pricing, and beside a slow area the quick ones' rounds alone would use up the count there.
func (r *Run) proofTolerance() float64 {
	s := r.Settings.Proof
	share := s.Tolerance
	if p := r.Equilibrium.Proof; p != nil && p.Rounds >= s.StrictRounds && p.Tree.Made > 1 {
		share = s.LateTolerance
	}
	return max(share*r.goodEnoughGap(), s.LeastTolerance*r.Equilibrium.ValueTraded)
}

// unavoidable is the part of every agreement's gap that the tree has accounted for.
func (p *proof) unavoidable() float64 {
	if p.Sweep != nil {
		return p.Sweep.Unavoidable
	}
	bound, _ := p.Tree.Lowest()
	return min(bound, p.Cheapest) + p.Offset
}

// prune closes the nodes that can gain nothing, and passes the bound on to the best agreement.
func (p *proof) prune(r *Run) {
	for _, n := range slices.Clone(p.Tree.Nodes) {
		if n.Estimate >= p.Cheapest-r.proofTolerance() {
			p.Tree.Close(n)
		}
	}
	const narrowerShare = 0.9
	if _, estimate := p.Tree.Lowest(); p.Cheapest-estimate < narrowerShare*p.NarrowedTo {
		p.NarrowedAt, p.NarrowedTo = p.Rounds, p.Cheapest-estimate
	}
	if r.Best != nil && !r.Best.EarlierBounds {
		r.Best.Unavoidable = r.Equilibrium.unavoidable()
	}
}

// pricesHaveConverged is pricing's stopping test, for a proof that has taken its place. Some mixture of all the columns
// must cost little more than the areas' answers show to be the least.
func (p *proof) pricesHaveConverged(r *Run) bool {
	s := r.Settings.Price
	mixture, err := p.Tree.Mix(r.Coupling, &p.Tree.Root)
	_, estimate := p.Tree.Lowest()
	return err == nil && mixture.PremiumMW == 0 && mixture.Cost-estimate <= s.ResidualTolerance*s.MostLeniency*r.Equilibrium.Market.pricingScale()
}

func (p *proof) giveUp(n *branchprice.Node) {
	p.Tree.Close(n)
	p.Incomplete = true
}

// raisePremium gives a node up if that is already as high as the solvers can bear.
func (p *proof) raisePremium(n *branchprice.Node, s *Settings) {
	if n.Premium *= s.Proof.PremiumGrowth; n.Premium > mostPremium*p.Tree.Price {
		p.giveUp(n)
	}
}

// near returns the best multipliers within some distance of a node's center, as far as the columns show.
func (p *proof) near(r *Run, n *branchprice.Node, radius float64) []table.Table {
	if mixture, err := p.Tree.Near(r.Coupling, n, radius); err == nil {
		return mixture.Multipliers()
	}
	return n.Center
}

// lowestNode returns the one with the lowest estimate among some, or nil. Of equal ones it takes the newest.
func (p *proof) lowestNode(among func(*branchprice.Node) bool) (lowest *branchprice.Node) {
	for _, n := range p.Tree.Nodes {
		if among(n) && (lowest == nil || n.Estimate <= lowest.Estimate) {
			lowest = n
		}
	}
	return lowest
}
