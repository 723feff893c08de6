package method

import (
	"errors"
	"math"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/branchprice"
	"tieline/internal/method/simplex"
	"tieline/internal/method/table"
)

// proving is the stage in which a branch works on one node of the proof's tree after another. All of a run's branches do so
// side by side, and each has an area's spare worker if there is one. In a node it asks for columns until the mixture is near to the
// node's estimate. It then tries the mixture's flows, which gives an agreement or shows where to split.
//
// The nodes stay in the tree meanwhile, so a branch that is lost takes nothing with it.
type proving struct {
	// Node is the one that it works on, or zero. Helps says that another branch has it, and this one only asks for columns.
	Node  int
	Helps bool
	// Vain counts its inquiries in a row that have brought no better column.
	Vain int
	// At most one of these is under way.
	Inquiry   *inquiry
	Candidate *candidate
}

// startProving has the side branches join in, unless they have begun already.
func startProving(b *branch) stage {
	r := b.run
	if !slices.ContainsFunc(r.Branches[1:], func(side *branch) bool { return is[*proving](side.Stage) }) {
		startProvingAside(b)
	}
	r.Attempts = max(r.Attempts, 1)
	return b.joinProof()
}

func startProvingAside(b *branch) {
	r := b.run
	stopAll(r.Branches[1:])
	if r.Branches = r.Branches[:1]; r.openProof() == nil {
		m := r.Equilibrium.Market.copy()
		m.continueFrom(b.Market)
		next := newProof(r, m)
		if last := r.Equilibrium.Proof; last != nil { // A gateway's limit on alternatives is for the whole run.
			next.Rounds = last.Rounds
		}
		r.Equilibrium.Proof = next
	}
	for range r.Settings.Improve.SideAttempts {
		side := b.fork()
		side.Stage = side.joinProof()
	}
}

func (b *branch) joinProof() stage {
	b.begin(attempt{Number: 1})
	b.returnToEquilibrium()
	presumeSlowAreas(b)
	return &proving{}
}

// afterProving turns to the usual attempts, for a study that was too hard.
func afterProving(b *branch) stage {
	stopAll(b.run.Branches[1:])
	if b.run.Branches = b.run.Branches[:1]; !pricesHaveConverged(b) {
		b.run.Repricing = true
		return returnToPricing(b)
	}
	return startMoreAttempts(b)
}

func (s *proving) step(b *branch) event {
	r, p := b.run, b.run.Equilibrium.Proof
	switch n := p.Tree.Node(s.Node); {
	case s.Inquiry != nil:
		s.Inquiry.step(b, s, n)
	case s.Candidate != nil:
		s.Candidate.step(b, s, n)
	case p.windowIsOver(r) && p.Rounds < r.mostProofRounds():
		if p.Sweep != nil && slices.ContainsFunc(r.Branches, triesACandidate) { // The next may have to keep its flows.
			return idle
		}
		p.nextWindow(r)
	case len(p.Tree.Nodes) == 0 || p.Rounds >= r.mostProofRounds() || p.hasStalled(b.Market):
		if r.Equilibrium.Converged = r.Equilibrium.Converged || r.searchedEverySchedule(); !b.isMain() || slices.ContainsFunc(r.Branches, confirmsACandidate) && !r.goodEnough() {
			return idle
		}
		p.Over = true
		return finished
	case p.FirstMW != nil:
		s.Candidate, p.FirstMW = newCandidate(b, &branchprice.Mixture{FlowsMW: p.FirstMW}, p.Tree.Nodes[0].Premium), nil
		b.Attempt.Holding = p.FirstIsHeld
	case n != nil && !s.Helps:
		s.work(b, n)
	case !s.takeNode(b):
		return idle
	}
	if r.openProof() == p {
		p.prune(r)
	}
	return pending
}

// hasStalled holds only beside an area that steers. Its plans differ in every tie and market flow, so it may take thousands of columns
// before a node's bound rises at all, and the ordinary attempts then find cheaper schedules sooner.
func (p *proof) hasStalled(m *market) bool {
	return p.Rounds-p.NarrowedAt >= m.settings.Kirchhoff.ProofRounds && m.some(m.steers)
}

func confirmsACandidate(b *branch) bool {
	s, proves := b.Stage.(*proving)
	return proves && s.Candidate != nil && s.Candidate.Confirming
}

// starves reports whether a side branch has waited for several calls' time. An area with one worker leaves it so for as long
// as the main branch has work, and it must not keep the best node from that.
func (b *branch) starves() bool {
	const patientCalls = 3
	for i, open := range b.Calls {
		if budget := b.run.Budget; !b.isMain() && open.Left-budget.Left > patientCalls*max(budget.Paces[i].Last, b.run.Twins[i].Call)+time.Second {
			return true
		}
	}
	return false
}

// takeNode reports whether it has found any work.
func (s *proving) takeNode(b *branch) bool {
	r, p := b.run, b.run.Equilibrium.Proof
	*s = proving{}
	isFree := func(n *branchprice.Node) bool {
		return !slices.ContainsFunc(r.Branches, func(other *branch) bool {
			own, proves := other.Stage.(*proving)
			return proves && own.Node == n.ID && !own.Helps && !other.starves()
		})
	}
	mayHelp, radii := !b.isMain() && hasDearCalls(b), r.Settings.Proof.RootRadii
	if mayHelp && !pricesHaveConverged(b) && p.Tree.Made > 1 && int(b.Number) <= len(radii) { // Nothing can be published before that.
		s.help(b, &p.Tree.Root, radii[b.Number-1])
	} else if n := p.lowestNode(isFree); n != nil {
		s.Node = n.ID
	} else if radii = r.Settings.Proof.HelpingRadii; mayHelp && !s.seeksAgreement(b) {
		s.help(b, p.lowestNode(anyNode), radii[int(b.Number-1)%len(radii)])
	}
	return s.Node != 0
}

func anyNode(*branchprice.Node) bool { return true }

// help gives work to a slow area's spare worker. It is asked at multipliers within so many typical prices of the node's best.
func (s *proving) help(b *branch, n *branchprice.Node, radius float64) {
	p := b.run.Equilibrium.Proof
	s.Node, s.Helps, s.Inquiry = n.ID, true, newInquiry(b, n, p.near(b.run, n, radius*p.Tree.Price))
}

// seeksAgreement tries a mixture that is still far from a node's best, once for each new round of the slow areas' columns.
func (s *proving) seeksAgreement(b *branch) bool {
	r, p, columns := b.run, b.run.Equilibrium.Proof, 0
	for _, a := range b.Market.chosen(r.dearToAsk) {
		columns += len(p.Tree.Areas[a.Index].Columns)
	}
	if columns < p.SoughtAt+r.Settings.Improve.SideAttempts {
		return false
	}
	n := p.lowestNode(anyNode)
	mixture, err := p.Tree.Near(r.Coupling, n, r.Settings.Proof.SoftPremium*p.Tree.Price)
	if p.SoughtAt = columns; err == nil {
		s.Node, s.Helps, s.Candidate = n.ID, true, candidateOf(b, n, mixture)
	}
	return err == nil
}

// work takes the next step in the branch's node.
func (s *proving) work(b *branch, n *branchprice.Node) {
	r, p := b.run, b.run.Equilibrium.Proof
	if !p.Tree.HasColumns() {
		s.Inquiry = newInquiry(b, n, n.Center)
		return
	}
	mixture, err := p.Tree.Mix(r.Coupling, n)
	if errors.Is(err, simplex.ErrInfeasible) && len(n.Directions) > 0 {
		n.Bound, n.Estimate = math.Inf(1), math.Inf(1)
		p.Tree.Close(n)
		return
	} else if err != nil {
		p.giveUp(n)
		return
	}
	if !pricesHaveConverged(b) && p.Tree.Made == 1 && mixture.PremiumMW == 0 {
		r.Equilibrium.revalue(mixture.FlowsMW, n.Center)
	}
	// No more columns can close a node whose mixture is clearly cheaper than the agreement, so that need not be exact. Nor need one
	// that pays a premium, once it is plain that any mixture would.
	slack, gain := r.proofTolerance()/2, p.Cheapest-mixture.Cost
	rough := r.Settings.Proof.Roughness * gain
	if mixture.PremiumMW > 0 {
		rough = min(rough, n.Premium*mixture.PremiumMW/4)
	} else if math.IsInf(gain, 1) {
		rough = r.Settings.Proof.Roughness * r.Equilibrium.ValueTraded
	}
	if !pricesHaveConverged(b) && !hasDearCalls(b) && mixture.PremiumMW == 0 { // The root comes first, since nothing can be published before.
		rough = 0
	}
	switch {
	case s.Vain < r.Settings.Proof.VainInquiries && mixture.Cost-n.Estimate > max(slack, rough):
		// Multipliers near the last ones find no column that a new range lacks, and it is for want of those that a premium is paid.
		// A window begins at the whole horizon's, which may be a hundred radii from its own.
		if s.Inquiry = newInquiry(b, n, mixture.Multipliers()); n.Radius < n.Premium && mixture.PremiumMW == 0 && !hasDearCalls(b) && p.Sweep == nil {
			s.Inquiry.Multipliers, s.Inquiry.Confined = p.near(r, n, n.Radius), true
		}
	case gain <= slack:
		p.Tree.Close(n)
	case mixture.PremiumMW > 0:
		p.raisePremium(n, r.Settings)
		s.Node = 0 // It may well have no schedule, so any lower node comes first.
	default:
		if split, found := p.Tree.SplitInHole(mixture); found {
			s.descend(b, p.Tree.Split(n, split))
		} else {
			s.Candidate = candidateOf(b, n, mixture)
		}
	}
}

// descend goes on in the cheaper child of a node that it has split in a window. That may not be searched to its end, and its
// lowest nodes are seldom near a schedule.
func (s *proving) descend(b *branch, children []*branchprice.Node) {
	p, least := b.run.Equilibrium.Proof, math.Inf(1)
	if p.Sweep == nil {
		return
	}
	for _, child := range children {
		if mixture, err := p.Tree.Mix(b.run.Coupling, child); err == nil && mixture.Cost < least {
			s.Node, s.Vain, least = child.ID, 0, mixture.Cost
		}
	}
}

func (s *proving) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	column, given := b.columnOf(a, task, answer)
	if given {
		b.run.Equilibrium.Proof.Tree.Areas[a.Index].Add(column)
	}
	if s.Inquiry != nil {
		s.Inquiry.learn(b, a, task, answer, column)
	} else {
		s.Candidate.learn(b, a, task, answer, column)
	}
}

// columnOf reads the plan in an answer. A held area has only one, and so has no residual.
func (b *branch) columnOf(a *area, task *pb.Task, answer *pb.Answer) (column branchprice.Column, given bool) {
	c, held := b.run.Coupling, b.run.isHeld(a.Index)
	if len(answer.GetExportsMw()) != len(a.Ends)*c.Periods || answer.ResidualChange == nil && !held {
		return column, false
	}
	column.MW = branchprice.WithDraw(c, a.Index, table.Unflatten(answer.GetExportsMw(), len(a.Ends), c.Periods))
	residual, paid := task.GetExpectedResidual()+answer.GetResidualChange(), a.BoundMultipliers.Dot(column.MW)
	if asked := task.GetAlternative(); held {
		residual = 0
	} else if asked != nil {
		whole := func(ofTies, ofDraw []float64) table.Table {
			return table.Unflatten(slices.Concat(ofTies, ofDraw), len(column.MW), c.Periods)
		}
		outsideMW := column.OutsideMW(whole(asked.LowMw, asked.LowDrawMw), whole(asked.HighMw, asked.HighDrawMw))
		paid = whole(asked.Multipliers, asked.DrawMultipliers).Dot(column.MW) + asked.Premium*outsideMW
	}
	column.Cost = residual - paid
	return column, true
}

// dearToAsk reports whether an area is better asked only once the others have had their say.
func (r *Run) dearToAsk(a *area) bool { return r.Budget.dearToCall(a.Index) && !r.isHeld(a.Index) }

// askForAlternatives opens a round of the proof.
func (b *branch) askForAlternatives(chosen func(*area) bool, taskFor func(*area) *pb.Task) {
	if b.askOnly(chosen, taskFor); len(b.Calls) > 0 {
		b.run.Equilibrium.Proof.Rounds++
	}
}

// alternativeTask takes tables whose last rows are for the draw.
func (b *branch) alternativeTask(a *area, multipliers, lowMW, highMW table.Table, premium, expected float64) *pb.Task {
	draw := len(a.Ends)
	if math.IsInf(expected, 0) {
		expected = 0
	}
	return &pb.Task{FromState: b.run.Equilibrium.Proof.States[a.Index], ExpectedResidual: &expected, Kind: &pb.Task_Alternative{Alternative: &pb.AlternativeTask{
		Multipliers: multipliers[:draw].Flatten(), LowMw: lowMW[:draw].Flatten(), HighMw: highMW[:draw].Flatten(),
		DrawMultipliers: multipliers[draw], LowDrawMw: lowMW[draw], HighDrawMw: highMW[draw], Premium: premium, BoundMultipliers: a.BoundMultipliers.Flatten(),
	}}}
}
