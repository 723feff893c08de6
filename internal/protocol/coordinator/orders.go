package coordinator

import (
	"fmt"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
)

// orders has each area's unanswered orders in a run, at most one in a branch. To withdraw an order is
// to forget it: the next agenda leaves it out, and the area's gateway then stops working on it.
type orders map[string][]*pb.Instruction

// find returns the first of an area's orders that matches, or nil.
func (o orders) find(area string, matches func(*pb.Instruction) bool) *pb.Instruction {
	if i := slices.IndexFunc(o[area], matches); i >= 0 {
		return o[area][i]
	}
	return nil
}

func (o orders) remove(area string, answered *pb.Instruction) {
	o[area] = slices.DeleteFunc(o[area], func(other *pb.Instruction) bool { return other == answered })
}

func (o orders) awaits(area string) bool { return len(o[area]) > 0 }

// orderTasks makes the orders match the negotiation's open calls.
func (l *Leader) orderTasks(r *run) {
	before, yields := r.orders, l.yields(r)
	r.orders = make(orders, len(before))
	for _, call := range r.negotiation.Calls() {
		if call.Branch >= publish.MostBranches {
			panic(fmt.Sprintf("no gateway would answer a call in branch %d", call.Branch))
		}
		round := r.earlier.GetRound() + call.Round
		isCall := func(open *pb.Instruction) bool {
			return open.GetOrder().Branch == call.Branch && open.GetOrder().Round == round
		}
		if open := before.find(call.Area, isCall); open != nil {
			r.orders[call.Area] = append(r.orders[call.Area], open)
			continue
		}
		if yields { // A later step orders it.
			continue
		}
		r.nextRound, r.orderedAt = max(r.nextRound, round+1), l.Host.Now()
		order := &pb.Order{Branch: call.Branch, Round: round, Want: &pb.Order_Task{Task: call.Task}}
		if keeper, keeps := r.negotiation.(StateKeeper); keeps {
			order.KeepStates = keeper.StatesInUse(call.Area)
		}
		l.order(r, call.Area, order)
	}
	l.askWhetherPlansStand(r, before)
}

func (l *Leader) isUnconfirmed() bool { return l.Unconfirmed != nil && l.Unconfirmed() }

func (l *Leader) order(r *run, area string, want *pb.Order) {
	want.DeadlineUnixMs = r.rankedDeadline().UnixMilli()
	want.Unconfirmed = l.isUnconfirmed()
	ties := publish.TiesOf(area, r.grid)
	want.Brief = &pb.Brief{
		Run: r.Id, Scenario: r.Request.Scenario, WhatIf: r.Request.WhatIf, BaseVersion: r.base, BackToVersion: r.backTo.Version.GetNumber(),
		Periods: r.grid.Periods, FromPeriod: r.Request.FromPeriod, Ties: ties, StartingFlows: publish.FlowsOn(ties, r.startingFlows),
		StartUnixMs: r.horizon().StartUnixMS(), PeriodMs: r.horizon().Period.Milliseconds(), Held: heldAt(area, ties, r.held),
		RolledFromVersion: r.past.Basis.GetCarried().GetVersion(), Rolled: r.past.RollsInto(r.horizon()),
		DayMs: gridrules.DayOf(r.submittedGrid).Milliseconds(), Unscheduled: r.unscheduled(),
	}
	if surveyor, surveys := r.negotiation.(Surveyor); surveys {
		want.Brief.Outside = surveyor.Outside(area)
	}
	l.briefOfOperators(r.Run, area, want.Brief)
	r.orders[area] = append(r.orders[area], l.instruct(area, &pb.Instruction{Body: &pb.Instruction_Order{Order: want}}))
}

// heldAt returns the held areas among an area and its neighbours. The others' briefs stay as they were, so a
// hold costs them neither their models nor a call that the new negotiation also makes.
func heldAt(area string, ties []*pb.Tie, held []string) []string {
	return slices.DeleteFunc(slices.Clone(held), func(other string) bool {
		return other != area && !slices.ContainsFunc(ties, func(tie *pb.Tie) bool { return gridrules.EndsIn(tie, []string{other}) })
	})
}

// openOrders lists, for an area's agenda, the orders that it has yet to answer.
func (l *Leader) openOrders(area string) (open []*pb.Agenda_OpenOrder) {
	for _, r := range l.runs {
		for _, order := range r.orders[area] {
			open = append(open, &pb.Agenda_OpenOrder{Run: r.Id, Branch: order.GetOrder().Branch})
		}
	}
	return open
}

// repeatLost sends again the orders that a receipt shows the area not to be working on.
func (l *Leader) repeatLost(r *run, area string, receipt *pb.Report) {
	for _, order := range r.orders[area] {
		if order.Sequence < receipt.Sequence && !slices.Contains(receipt.GetReceipt().OrdersInHand, order.Sequence) {
			l.Send(area, order)
		}
	}
}
