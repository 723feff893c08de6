package coordinatorserver

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/serve/monitor"
	"tieline/internal/serve/presence"
)

const publishing, whatIf = "publishing", "what_if"

var (
	runSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tieline_run_seconds", Help: "A histogram of the runs that this replica decided. The kind is publishing or what_if.",
		Buckets: []float64{1, 2, 5, 10, 20, 45, 90, 180, 300, 450, 600, 810, 900, 1800},
	}, []string{"kind", "outcome"})
	runRounds = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "tieline_rounds_total", Help: "Rounds of the runs that this replica decided.",
	}, []string{"kind"})
	missedSlots = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tieline_missed_slots_total", Help: "Slots of the timetable that this replica found to have closed without a run.",
	})
)

// observe counts a run that has its outcome.
func observe(run *pb.Run) {
	kind := publishing
	if run.Request.WhatIf {
		kind = whatIf
	}
	runSeconds.WithLabelValues(kind, label(run.Outcome)).Observe(run.Decided.AsTime().Sub(run.Submitted.AsTime()).Seconds())
	runRounds.WithLabelValues(kind).Add(float64(run.Progress.GetRound()))
}

// observeUnlessCancelled is for the leader, which may come upon a cancellation. The replica that stored it has counted it.
func observeUnlessCancelled(run *pb.Run) {
	if run.Refusal != pb.Run_REFUSAL_CANCELLED {
		observe(run)
	}
}

// startCounting publishes the zeros, without which an alert would miss the first refusal.
func startCounting() {
	runSeconds.WithLabelValues(publishing, label(pb.Run_OUTCOME_COMMITTED))
	runSeconds.WithLabelValues(publishing, label(pb.Run_OUTCOME_REFUSED))
	runSeconds.WithLabelValues(whatIf, label(pb.Run_OUTCOME_EVALUATED))
	runSeconds.WithLabelValues(whatIf, label(pb.Run_OUTCOME_REFUSED))
}

func label(outcome pb.Run_Outcome) string {
	return strings.ToLower(strings.TrimPrefix(outcome.String(), "OUTCOME_"))
}

// Ready implements monitor.Subject.
func (s *Service) Ready(ctx context.Context) error {
	_, err := s.GetStatus(ctx, &pb.GetStatusRequest{})
	return err
}

// Gauges implements monitor.Subject.
func (s *Service) Gauges(gauge monitor.Gauge) {
	presence.Gauges(s.replica, gauge)
	gauge("archive_failing", "Whether the replica cannot use its archive, lacks some of its files, or will have no room for them within 120 days.", monitor.Flag(s.border.keeper.Trouble() != nil))
	leads := false
	s.border.ifLeading(func(current *session) {
		leads = true
		current.gauges(gauge, current.areas(s.node.Credentials.Areas()))
	})
	if leads {
		s.readinessGauges(gauge)
	}
	gauge("leader", "Whether this replica leads its group.", monitor.Flag(leads))
	gauge("clock_disputed", "Whether other replicas' clocks disagree with this one's, and no majority agrees.", monitor.Flag(s.clock.Disputed() != nil))
	gauge("clock_ahead_seconds", "How far a disputed clock is ahead of those that disagree.", s.clock.Ahead().Seconds())
}

func (s *session) gauges(gauge monitor.Gauge, areas []string) {
	for _, area := range areas {
		canAnswer := s.state(area) == pb.GetHealthResponse_Area_STATE_ATTENDING
		gauge("area_attending", "Whether the area's gateway has replied in the last 2 s.", monitor.Flag(s.hears(area)), "area", area)
		gauge("area_can_answer", "Whether the area attends, and has a worker for a task.", monitor.Flag(canAnswer), "area", area)
		gauge("area_relayed", "Whether a follower relays for the area.", monitor.Flag(s.relayOf(area) != ""), "area", area)
	}
	leader, reconciled := s.machine.(*coordinator.Leader)
	if !reconciled {
		return
	}
	c := leader.Stats()
	gauge("latest_version", "The latest committed version.", float64(c.LatestVersion))
	for _, area := range areas {
		gauge("area_held", "Whether the latest version holds the area at its earlier plan.", monitor.Flag(slices.Contains(c.Held, area)), "area", area)
		gauge("area_absent", "Whether the latest version went on without the area.", monitor.Flag(slices.Contains(c.Absent, area)), "area", area)
		voteGauges(gauge, leader.StandingVote(area), c.LatestVersion)
	}
	gauge("open_runs", "Runs without an outcome.", float64(c.Publishing), "kind", publishing)
	gauge("open_runs", "Runs without an outcome.", float64(c.WhatIfs), "kind", whatIf)
	gauge("queued_what_ifs", "Open what-ifs that wait for a place among those that run.", float64(c.Queued))
	gauge("unsaved_runs", "Open runs whose latest checkpoint could not be stored.", float64(c.Unsaved))
	if c.Publishing == 0 {
		return
	}
	gauge("urgent_run_left_seconds", "Time to the earliest deadline of a publishing run, which is the urgent run.", c.Left.Seconds())
	gauge("urgent_run_round", "The urgent run's round.", float64(c.Urgent.GetRound()))
	gauge("urgent_run_mismatch_mw", "The urgent run's widest disagreement on a tie.", c.Urgent.GetMismatchMw())
	for _, area := range areas {
		awaited := slices.Contains(c.Urgent.GetWaitingFor(), area)
		gauge("urgent_run_awaits", "Whether the urgent run is waiting for the area.", monitor.Flag(awaited), "area", area)
	}
}

func voteGauges(gauge monitor.Gauge, vote *pb.StandingVote, latest uint64) {
	if vote == nil {
		return
	}
	left := float64(max(vote.LastVersion, latest)-latest) * monitor.Flag(!vote.Revoked)
	gauge("standing_vote_versions_left", "How many more versions can commit without the area.", left, "area", vote.Area)
	if vote.Until != nil {
		gauge("standing_vote_until_timestamp_seconds", "When the last period ends that the area's standing vote covers.", float64(vote.Until.Seconds), "area", vote.Area)
	}
}
