package gatewayserver

import (
	"context"
	"time"

	"tieline/internal/protocol/gateway"
	"tieline/internal/serve/monitor"
	"tieline/internal/serve/presence"
)

// Ready implements monitor.Subject.
func (s *Service) Ready(ctx context.Context) error {
	_, err := s.GetStatus(ctx, nil)
	return err
}

// Gauges implements monitor.Subject.
func (s *Service) Gauges(gauge monitor.Gauge) {
	presence.Gauges(s.replica, gauge)
	gauge("archive_failing", "Whether the replica cannot use its archive, lacks some of its files, or will have no room for them within 120 days.", monitor.Flag(s.leadership.keeper.Trouble() != nil))
	current := s.leadership.current.Load()
	var version uint64
	err := current.do(func(l *gateway.Leader) error {
		c := l.Stats()
		version = l.LatestVersion()
		gauge("coordinator_heard", "Whether the coordinator's leader has been heard in the last 2 s.", monitor.Flag(current.uplink.heard()))
		gauge("area_runs", "Open runs that this area has joined.", float64(c.Runs))
		gauge("unseated_runs", "Runs that wait for a worker to have room for them.", float64(c.UnseatedRuns))
		gauge("waiting_jobs", "Solver calls that no worker has taken.", float64(c.WaitingJobs))
		gauge("workers", "Workers heard from lately.", float64(c.BusyWorkers), "state", "busy")
		gauge("workers", "Workers heard from lately.", float64(c.IdleWorkers), "state", "idle")
		return nil
	})
	gauge("leader", "Whether this replica leads its group.", monitor.Flag(err == nil))
	if short := s.shortagesIn(version); short != nil {
		gauge("shed_mw", "The most load that the latest version's plan sheds in any period.", short.Shed.GetPeakMw())
		gauge("reserve_short_mw", "The most reserve that the latest version's plan lacks in any period.", short.ReserveShort.GetPeakMw())
		gauge("overload_mw", "The largest sum of the lines' overloads in any period of the latest version's plan.", short.Overload.GetPeakMw())
	}
}

type versionShortages struct {
	gateway.Shortages
	version uint64
}

// shortagesIn returns nil for version 0. While the plan cannot be read, it returns the last that could.
func (s *Service) shortagesIn(version uint64) *versionShortages {
	const patience = time.Second
	if version == 0 {
		return nil
	}
	if known := s.inForce.Load(); known == nil || known.version != version {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		if shortages, err := gateway.VersionShortages(ctx, s.area, version); err == nil {
			s.inForce.Store(&versionShortages{shortages, version})
		}
	}
	return s.inForce.Load()
}
