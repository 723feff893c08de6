package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// admit compares the order's brief with what the operator has accepted, and declines the order if it goes
// beyond that. Every order repeats its brief, so this is done for the first and for any that differs, and in a
// run that has been open for long, for all.
func (l *Leader) admit(r *run, b *branch) {
	instruction, brief, now := b.order, b.order.GetOrder().GetBrief(), l.Host.Now()
	// A job on offer is for the earlier brief. Its answer must not be counted while the entry changes.
	if !proto.Equal(brief, r.admitted) {
		l.stopAllSolving(r)
	}
	l.effect(r, &r.writing, func(ctx context.Context) (func(), error) {
		var copied *records.Inputs
		var departed *records.StandingPlan
		var tail []byte
		var hasVoted bool
		err := store.Read(ctx, l.Area.Store, store.One(participant.InputsKey(brief), &copied),
			store.One(absence.AdoptedKey(brief), &departed), store.Bytes(absence.TailKey(brief), &tail), participant.HasStandingPlans(&hasVoted))
		if err == nil && brief.WhatIf && hasVoted && departed == nil {
			departed, err = absence.FixPastOfWhatIf(ctx, l.Area, brief)
		}
		if err != nil {
			return nil, err
		}
		given, files := consentOf(copied), areafiles.FilesDigest(copied)
		// Either can be replaced while a publishing run is open, and workers must then build their models again.
		if departed != nil || tail != nil && !brief.WhatIf {
			digest := sha256.Sum256(slices.Concat(departed.GetPlanGzip(), tail))
			files = append(files, digest[:]...)
		}
		if given, err = given.stillGiven(ctx, l.Area.Store, brief.Scenario); err != nil {
			return nil, err
		}
		entry, objection, err := acceptance.Admit(ctx, l.Area, brief, given.marketFlows, now)
		return func() {
			repeated := entry.Declined == r.answered.GetDeclined()
			r.answered = entry
			if objection == nil {
				r.admitted, r.consent, r.files, b.admitted = brief, given, files, instruction
				return
			}
			if proto.Equal(brief, r.admitted) { // The operator has withdrawn its limits or its consent.
				r.admitted = nil
				l.stopAllSolving(r)
			}
			if !repeated {
				l.Log.Warn("declined a run", "run", entry.Run, "scenario", entry.Scenario, "what_if", entry.WhatIf, "reason", objection.Text)
			}
			l.respond(b, instruction, &pb.Report{Body: &pb.Report_Decline{Decline: objection.Decline}})
		}, err
	})
}

func (l *Leader) stopAllSolving(r *run) {
	for _, b := range r.branches {
		l.stopSolving(b)
	}
}

// declineTask declines a task that goes beyond its own brief, once the run's entry has the reason.
func (l *Leader) declineTask(r *run, b *branch, objection *acceptance.Objection) {
	instruction, entry := b.order, proto.CloneOf(r.answered)
	entry.Declined = objection.Text
	l.stopSolving(b)
	l.effect(r, &r.writing, func(ctx context.Context) (func(), error) {
		_, err := l.Area.Store.Write(ctx, store.Change{If: []store.Condition{participant.Joined(r.id)}, Put: []store.Entry{acceptance.Entry(entry)}})
		return func() {
			r.answered = entry
			l.Log.Warn("declined a run", "run", entry.Run, "scenario", entry.Scenario, "what_if", entry.WhatIf, "reason", objection.Text)
			l.respond(b, instruction, &pb.Report{Body: &pb.Report_Decline{Decline: objection.Decline}})
		}, err
	})
}

// ObjectionOn says why the area would decline a run on the grid of the coordinator's question, or returns nil.
func ObjectionOn(ctx context.Context, area participant.Area, question *pb.GridQuestion, now time.Time) (*acceptance.Objection, error) {
	grid := &pb.Grid{Periods: question.Periods, PeriodMinutes: question.PeriodMinutes, Areas: []string{area.Name}, Ties: question.Ties, KeptVersion: question.KeptVersion}
	for _, i := range question.KeptTies {
		if int(i) < len(grid.Ties) {
			grid.KeptTies = append(grid.KeptTies, grid.Ties[i].Name)
		}
	}
	objection, err := ObjectionTo(ctx, area, grid, now)
	if errors.As(err, &machine.InputError{}) {
		return &acceptance.Objection{Decline: &pb.Decline{Cause: pb.Decline_CAUSE_MALFORMED}, Text: err.Error()}, nil
	}
	return objection, err
}

// ObjectionTo says why the area would decline a run on a grid without a scenario, or returns nil.
func ObjectionTo(ctx context.Context, area participant.Area, grid *pb.Grid, now time.Time) (*acceptance.Objection, error) {
	var given consent
	var err error
	if slices.ContainsFunc(publish.TiesOf(area.Name, grid), hasReactance) {
		if given, err = (consent{marketFlows: true}).stillGiven(ctx, area.Store, ""); err != nil {
			return nil, err
		}
	}
	objection, err := acceptance.Foresee(ctx, area, grid, given.marketFlows, now)
	if err != nil || objection != nil || grid.KeptVersion == 0 {
		return objection, err
	}
	if installed, err := area.Installed(ctx); err != nil || installed < grid.KeptVersion { // It has yet to hear of it.
		return nil, err
	}
	if _, _, err = area.Plan(ctx, grid.KeptVersion); errors.Is(err, publish.ErrNotFound) {
		return &acceptance.Objection{Decline: &pb.Decline{Cause: pb.Decline_CAUSE_NO_PAST}, Text: "it " + publish.HasNoPast}, nil
	}
	return nil, err
}
