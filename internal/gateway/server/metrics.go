package server

import (
	"context"

	"tieline/internal/gateway"
	"tieline/internal/monitor"
	"tieline/internal/presence"
)

// Ready implements monitor.Subject.
func (s *Service) Ready(ctx context.Context) error {
	_, err := s.GetStatus(ctx, nil)
	return err
}

// Gauges implements monitor.Subject.
func (s *Service) Gauges(gauge monitor.Gauge) {
	presence.Gauges(s.replica, gauge)
	current := s.office.current.Load()
	err := current.do(func(l *gateway.Leader) error {
		c := l.Census()
		gauge("coordinator_heard", "Whether the coordinator's leader has been heard in the last 2 s.", monitor.Flag(current.uplink.heard()))
		gauge("area_runs", "Open runs that this area has joined.", float64(c.Runs))
		gauge("unseated_runs", "Runs that wait for a worker to have room for them.", float64(c.UnseatedRuns))
		gauge("waiting_jobs", "Solver calls that no worker has taken.", float64(c.WaitingJobs))
		gauge("workers", "Workers heard from lately.", float64(c.BusyWorkers), "state", "busy")
		gauge("workers", "Workers heard from lately.", float64(c.IdleWorkers), "state", "idle")
		return nil
	})
	gauge("leader", "Whether this replica leads its group.", monitor.Flag(err == nil))
}
