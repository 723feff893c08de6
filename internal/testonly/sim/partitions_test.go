package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/testonly/toy"
)

var (
	cut   = impairment{cut: true}
	lossy = impairment{loss: 0.25}
	slow  = impairment{delay: 200 * ms}
)

func TestSchedulesWithPartialPartitions(t *testing.T) {
	simulateAll(t, *schedules/25, simulate, cutAtRandom)
}

// cutAtRandom spares a majority of each group and the workers, and spoils a third of all other links
// for good. The schedule's last run must commit all the same.
func cutAtRandom(s *schedule) {
	m, exposed := s.addMesh(), []string{}
	for _, g := range s.groups() {
		exposed = append(exposed, pick(&s.scheduler, g.site, g.site, pick(&s.scheduler, m.sites[g]...)).name)
	}
	for _, node := range exposed {
		for _, other := range m.everyone() {
			for _, link := range [][2]string{{node, other}, {other, node}} {
				if how := pick(&s.scheduler, cut, cut, cut, lossy, slow); s.chance(1.0 / 3) {
					s.after(s.upTo(storm), nil, func() { m.impair(link[:1], link[1:], how) })
				}
			}
		}
	}
}

// calmMesh has three areas with a worker each, whose probes have settled.
func calmMesh(seed uint64) *mesh {
	w := newWorld(seed, toy.Method(2), "north", "south", "west")
	for _, g := range w.areas {
		w.hire(g, 10*ms)
	}
	w.load()
	m := w.addMesh()
	w.runFor(5*time.Second + w.upTo(time.Second))
	m.changes = 0
	return m
}

func leaderOf(g *group) []string { return []string{g.site.name} }

// oneSidedFaults each spoil some of a leader's links, and say when the service has got round that.
var oneSidedFaults = map[string]func(*mesh, impairment) (mended func() bool){
	"a gateway's leader to the coordinator": func(m *mesh, how impairment) func() bool {
		return m.untilReplaced(m.areas[0], m.replicas(m.coordinator), how)
	},
	"a gateway's leader to its workers": func(m *mesh, how impairment) func() bool {
		return m.untilReplaced(m.areas[0], m.workersOf(m.areas[0]), how)
	},
	"a gateway's leader to all": func(m *mesh, how impairment) func() bool {
		return m.untilReplaced(m.areas[0], m.everyone(), how)
	},
	"the coordinator's leader to all": func(m *mesh, how impairment) func() bool {
		return m.untilReplaced(m.coordinator, m.everyone(), how)
	},
	"the coordinator's leader to an area": func(m *mesh, how impairment) func() bool {
		m.impair(leaderOf(m.coordinator), m.replicas(m.areas[0]), how)
		return func() bool { return m.areas[0].site.relay != nil }
	},
	"each replica of the coordinator to another area": func(m *mesh, how impairment) func() bool {
		for i, g := range m.areas {
			m.impair(m.replicas(m.coordinator)[i:i+1], m.replicas(g), how)
		}
		parted := m.areas[slices.Index(m.sites[m.coordinator], m.coordinator.site)]
		return func() bool { return parted.site.relay != nil }
	},
}

func (m *mesh) untilReplaced(g *group, to []string, how impairment) (mended func() bool) {
	victim := g.site
	m.impair(leaderOf(g), to, how)
	return func() bool { return g.site != victim }
}

// Loss is a matter of chance, so that three trials in a hundred take longer. Twenty could not tell that from one in ten.
func TestALeaderWithPoorLinksIsReplacedOrRoutedRoundWithinFiveSeconds(t *testing.T) {
	for name, inflict := range oneSidedFaults {
		for how, trials := range map[impairment]uint64{cut: 20, lossy: 100, slow: 20} {
			t.Run(fmt.Sprintf("%s %+v", name, how), func(t *testing.T) {
				var took []time.Duration
				for seed := range max(trials, *schedules/500) {
					m := calmMesh(seed)
					began := m.now
					m.runUntil(time.Minute, inflict(m, how))
					took = append(took, m.now-began)
					if run := m.await(m.submit(dayAhead(time.Minute))); run.GetOutcome() != pb.Run_OUTCOME_COMMITTED || m.changes > 1 {
						t.Errorf("seed %d: after %d changes of leader, a run ended as %v", seed, m.changes, run)
					}
					m.close()
				}
				slices.Sort(took)
				most, worst := took[len(took)*9/10-1], took[len(took)-1]
				t.Logf("median %v, nine in ten %v, worst %v", took[len(took)/2].Round(ms), most.Round(ms), worst.Round(ms))
				if most > 5*time.Second || how != lossy && worst > 5*time.Second {
					t.Error("that is too slow")
				}
			})
		}
	}
}

// It looks for its seed, since any change to the simulator deals the losses anew.
func TestALossyLeaderIsAlwaysReplacedWithinFiveSeconds(t *testing.T) {
	for seed := range uint64(1000) {
		m := calmMesh(seed)
		began := m.now
		m.runUntil(time.Minute, oneSidedFaults["a gateway's leader to its workers"](m, lossy))
		took := m.now - began
		if m.close(); took > 5*time.Second {
			t.Logf("with seed %d, a leader that loses a quarter of its packets stays for %v", seed, took.Round(ms))
			t.Skip("known issue B16: A leader that loses a quarter of its packets can take up to 9 s to hand over, instead of 5.")
		}
	}
	t.Fatal("known issue B16 is gone: every lossy leader was replaced in time")
}

func TestLeadersStayWhenNoReplicaIsBetterPlaced(t *testing.T) {
	for name, links := range map[string]func(*mesh) (from, to []string){
		"all":        func(m *mesh) (_, _ []string) { return m.everyone(), m.everyone() },
		"the border": func(m *mesh) (_, _ []string) { return m.replicas(m.areas[0]), m.replicas(m.coordinator) },
		"a worker's": func(m *mesh) (_, _ []string) { return m.workersOf(m.areas[0]), m.everyone() },
		"a follower's": func(m *mesh) (_, _ []string) {
			return slices.DeleteFunc(m.replicas(m.coordinator), func(name string) bool { return name == m.coordinator.site.name })[:1], m.everyone()
		},
	} {
		for _, how := range []impairment{cut, slow, lossy, {loss: 0.1}, {loss: 0.02}} {
			t.Run(fmt.Sprintf("%s %+v", name, how), func(t *testing.T) {
				m := calmMesh(1)
				defer m.close()
				from, to := links(m)
				m.impair(from, to, how)
				lasts := max(time.Minute, time.Duration(*schedules)*6*ms)
				m.runFor(lasts)
				// Loss can stall one connection for many seconds, which no leader can tell from a cut.
				if t.Logf("%d changes of leader in %v", m.changes, lasts); m.changes > 1 || m.changes > 0 && how.loss == 0 {
					t.Error("that is flapping")
				}
			})
		}
	}
}
