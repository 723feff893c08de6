package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/protocol/placement"
)

// mesh gives each group three replicas, and each link between two nodes a quality of its own in each
// direction. The replicas probe their links and act on package placement, as the real ones do. A
// world without a mesh has no replicas, but only leaders.
type mesh struct {
	*world
	sites       map[*group][]*site
	impairments map[[2]string]impairment
	probed      map[*worker]bool
	// changes counts the changes of leader that the mesh has made.
	changes int
}

// impairment is what ails one direction of a link.
type impairment struct {
	cut   bool
	loss  float64
	delay time.Duration
}

// site is one replica.
type site struct {
	name                         string
	group                        *group
	peers, coordinators, workers placement.Links
	// positions and onward have the last answers to its probes of its peers and of the coordinator.
	positions  map[string]placement.Position
	onward     map[string]placement.Route
	succession placement.Succession
	routing    placement.Routing
	relay      *site
	// lonely is for how long it has had no majority.
	lonely time.Duration
}

// leaders is the position that its leader last gave.
func (s *site) leaders() placement.Position { return s.positions[s.group.site.name] }

func (s *site) standing(to string, leaders placement.Distance, spare bool) placement.Standing {
	return placement.Standing{Leads: s == s.group.site, Spare: spare, ToLeader: to == s.group.site.name, Leaders: leaders}
}

func (w *world) addMesh() *mesh {
	m := &mesh{world: w, sites: map[*group][]*site{}, impairments: map[[2]string]impairment{}, probed: map[*worker]bool{}}
	for _, g := range w.groups() {
		for i := range 3 {
			m.sites[g] = append(m.sites[g], &site{
				name: fmt.Sprint(cmp.Or(g.area, "coordinator"), "-", i), group: g,
				peers: placement.Links{}, coordinators: placement.Links{}, workers: placement.Links{},
				positions: map[string]placement.Position{}, onward: map[string]placement.Route{},
			})
		}
		g.site = pick(&w.scheduler, m.sites[g]...)
		for _, l := range g.leaders {
			l.site = g.site
		}
	}
	for _, g := range w.groups() {
		for _, s := range m.sites[g] {
			m.startProbing(s)
		}
	}
	w.mesh = m
	m.tick()
	return m
}

// impair spoils what some nodes send to others.
func (m *mesh) impair(from, to []string, how impairment) {
	m.logf("from %v to %v: %+v", from, to, how)
	for _, a := range from {
		for _, b := range to {
			m.impairments[[2]string{a, b}] = how
		}
	}
}

// travel is how long a message takes along a path. TCP sends a lost packet again after 200 ms, and
// waits twice as long each further time.
func (m *mesh) travel(path ...string) (took time.Duration, arrives bool) {
	for i := 1; i < len(path); i++ {
		link := m.impairments[[2]string{path[i-1], path[i]}]
		if link.cut {
			return 0, false
		}
		took += link.delay + m.upTo(ms)
		for timeout := 200 * ms; m.chance(link.loss); timeout *= 2 {
			took += timeout
		}
	}
	return took, true
}

func (m *mesh) connected(a, b *site) bool {
	return !m.impairments[[2]string{a.name, b.name}].cut && !m.impairments[[2]string{b.name, a.name}].cut
}

func (m *mesh) hasMajority(s *site) bool {
	return slices.ContainsFunc(m.sites[s.group], func(peer *site) bool { return peer != s && m.connected(s, peer) })
}

func (m *mesh) startProbing(s *site) {
	for _, peer := range m.sites[s.group] {
		if peer != s {
			m.probe(s, peer.name, s.peers, func() placement.Standing { return s.standing(peer.name, s.leaders().Majority, false) }, func() bool {
				s.positions[peer.name] = m.position(peer)
				return true
			})
		}
	}
	for i, c := range m.sites[m.coordinator] {
		if s.group != m.coordinator {
			standing := func() placement.Standing {
				return s.standing(c.name, s.leaders().Coordinator, placement.IsSpare(m.routes(s), i))
			}
			m.probe(s, c.name, s.coordinators, standing, func() bool {
				route := placement.Route{Direct: c == c.group.site}
				if !route.Direct {
					route.Distance = c.peers[c.group.site.name].Distance(m.instant())
				}
				s.onward[c.name] = route
				return true
			})
		}
	}
}

func (m *mesh) instant() time.Time { return dawn.Add(m.now) }

// probe does what package probe does.
func (m *mesh) probe(s *site, to string, links placement.Links, standing func() placement.Standing, answer func() bool) {
	link := &placement.Link{}
	links[to] = link
	var send func()
	var rest func(rested time.Duration)
	rest = func(rested time.Duration) {
		if left := links.Pause(m.instant(), standing()) - rested; left <= 0 {
			send()
		} else {
			step := min(left, placement.WatchfulPause)
			m.after(step, nil, func() { rest(rested + step) })
		}
	}
	send = func() {
		link.Sent(m.instant())
		took, arrives := m.travel(s.name, to, s.name)
		if !arrives || took > placement.CutAfter {
			m.after(placement.CutAfter+250*ms, nil, send)
			return
		}
		m.after(took, nil, func() {
			if answer() {
				link.Answered(m.instant())
			}
			rest(0)
		})
	}
	m.after(m.upTo(500*ms), nil, send)
}

func (m *mesh) distances(links placement.Links) (all []placement.Distance) {
	for _, link := range links {
		all = append(all, link.Distance(m.instant()))
	}
	return all
}

func (m *mesh) routes(s *site) (routes []placement.Route) {
	for _, c := range m.sites[m.coordinator] {
		route := s.onward[c.name]
		route.Distance = s.coordinators[c.name].Distance(m.instant()).Plus(route.Distance)
		routes = append(routes, route)
	}
	return routes
}

func (m *mesh) position(s *site) placement.Position {
	own := placement.Position{Majority: placement.ToMajority(m.distances(s.peers)), Handicap: s.succession.Handicap()}
	if s.group != m.coordinator {
		own.Coordinator, own.Workers = placement.ToCoordinator(m.routes(s)), placement.ToWorkers(m.distances(s.workers))
	}
	return own
}

func (m *mesh) tick() {
	for _, k := range m.workers {
		for _, s := range m.sites[k.group] {
			if !m.probed[k] {
				m.probe(s, k.name, s.workers, func() placement.Standing { return s.standing(k.name, s.leaders().Workers, false) }, func() bool { return !k.dead && !m.paused(&k.process) })
			}
		}
		m.probed[k] = true
	}
	for _, g := range m.groups() {
		for _, s := range m.sites[g] {
			m.place(s)
		}
		m.keepQuorum(g)
	}
	m.after(machine.TickInterval, nil, m.tick)
}

// place does what replica.keepPlacement and the gateway's keepRouted do.
func (m *mesh) place(s *site) {
	g, own, others := s.group, m.position(s), map[string]placement.Position{}
	for name, link := range s.peers {
		if !link.Distance(m.instant()).IsCut() {
			others[name] = s.positions[name]
		}
	}
	name := s.succession.Successor(m.instant(), own, others)
	if s.relay = nil; s != g.site {
		s.routing = placement.Routing{}
		return
	}
	if g != m.coordinator {
		if i, wanted := s.routing.Relay(m.instant(), m.routes(s)); wanted {
			s.relay = m.sites[m.coordinator][i]
		}
	}
	if i := slices.IndexFunc(m.sites[g], func(peer *site) bool { return peer.name == name }); i >= 0 {
		if took, arrives := m.travel(s.name, name, s.name, name); arrives && took < time.Second {
			s.succession.HandedOver(m.instant(), own)
			m.moveLeader(m.sites[g][i], took)
		} else {
			s.succession.Failed(name)
		}
	}
}

// keepQuorum stands in for raft: a leader without a majority is replaced by any replica that has one.
func (m *mesh) keepQuorum(g *group) {
	s := g.site
	if s.lonely += machine.TickInterval; m.hasMajority(s) {
		s.lonely = 0
		return
	}
	g.downUntil = max(g.downUntil, m.now+machine.TickInterval)
	if candidate := pick(&m.scheduler, m.sites[g]...); s.lonely > 1500*ms && m.hasMajority(candidate) {
		m.moveLeader(candidate, 0)
	}
}

func (m *mesh) moveLeader(to *site, takes time.Duration) {
	m.logf("%s takes over", to.name)
	m.changes++
	to.group.site = to
	m.elect(to.group, takes)
}

// carry delivers a message between two leaders by each route that the gateway's has open. It is lost
// unless the way back is open too, as with TCP.
func (m *mesh) carry(from, to *leader, deliver func()) {
	gateway := from.site
	if from.group == m.coordinator {
		gateway = to.site
	}
	paths := [][]string{{from.site.name, to.site.name}}
	if gateway.relay != nil {
		paths = append(paths, []string{from.site.name, gateway.relay.name, to.site.name})
	}
	for _, path := range paths {
		took, arrives := m.travel(path...)
		slices.Reverse(path)
		if _, returns := m.travel(path...); arrives && returns {
			m.after(took+m.latency(), &to.process, deliver)
		}
	}
}

func (m *mesh) transmit(s step) {
	for _, l := range m.coordinator.leaders {
		if s.report != nil && l.coordinator != nil {
			m.carry(s.leader, l, func() { l.coordinator.Receive(s.area, s.report) })
		}
	}
	for _, l := range m.area(s.area).leaders {
		if s.instruction != nil && l.gateway != nil {
			m.carry(s.leader, l, func() { l.gateway.Receive(s.instruction) })
		}
	}
}

// call spends a worker's round trip to a leader, or the second for which it waits in vain. Like
// reachesCoordinator it may be called on a nil mesh, in which every link is sound.
func (m *mesh) call(k *worker, l *leader) bool {
	if m == nil {
		return true
	}
	took, arrives := m.travel(k.name, l.site.name, k.name)
	m.sleep(cmp.Or(took, time.Second))
	return arrives
}

// reachesCoordinator reports whether an area's leader can inquire at any replica that has a majority.
func (m *mesh) reachesCoordinator(g *group) bool {
	return m == nil || slices.ContainsFunc(m.sites[m.coordinator], func(c *site) bool {
		return m.connected(g.site, c) && (c == c.group.site || m.connected(c, c.group.site))
	})
}

func (m *mesh) replicas(g *group) (names []string) {
	for _, s := range m.sites[g] {
		names = append(names, s.name)
	}
	return names
}

func (m *mesh) workersOf(g *group) (names []string) {
	for _, k := range m.workers {
		if k.group == g {
			names = append(names, k.name)
		}
	}
	return names
}

func (m *mesh) everyone() (names []string) {
	for _, g := range m.groups() {
		names = slices.Concat(names, m.replicas(g), m.workersOf(g))
	}
	return names
}
