package gateway

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
)

// admit compares the order's brief with what the operator has accepted, and declines the order if it goes
// beyond that. Every order repeats its brief, so this is done for the first and for any that differs.
func (l *Leader) admit(r *run, b *branch) {
	instruction, brief, now := b.order, b.order.GetOrder().GetBrief(), l.Host.Now()
	// A job on offer is for the earlier brief. Its answer must not be counted while the entry changes.
	for _, other := range r.branches {
		l.stopSolving(other)
	}
	l.effect(r, &r.writing, func(ctx context.Context) (func(), error) {
		given, err := readConsent(ctx, l.Area.Store, brief)
		if err != nil {
			return nil, err
		}
		entry, objection, err := acceptance.Admit(ctx, l.Area, brief, given.marketFlows, now)
		return func() {
			repeated := entry.Declined == r.answered.GetDeclined()
			r.answered = entry
			if objection == nil {
				r.admitted, r.consent = brief, given
				return
			}
			if !repeated {
				l.Log.Warn("declined a run", "run", entry.Run, "scenario", entry.Scenario, "what_if", entry.WhatIf, "reason", objection.Text)
			}
			l.respond(b, instruction, &pb.Report{Body: &pb.Report_Decline{Decline: objection.Decline}})
		}, err
	})
}
