package nemesis

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"tieline/tests/faults/load"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// partitionStories leave every group a majority, and every area a worker, that can reach each other.
// So a new run must commit while each lasts. They are told only by name.
var partitionStories = []story{
	{"gateway-leader-from-coordinator", (*Nemesis).gatewayLeaderFromCoordinator},
	{"gateway-leader-from-workers", (*Nemesis).gatewayLeaderFromWorkers},
	{"coordinator-leader-from-area", (*Nemesis).coordinatorLeaderFromArea},
	{"no-coordinator-reaches-all", (*Nemesis).noCoordinatorReachesAll},
	{"lossy-leader", poorLeader("25% loss", testbed.Rule{Loss: 0.25})},
	{"slow-leader", poorLeader("200 ms of delay", testbed.Rule{Delay: 200 * time.Millisecond})},
	{"random-cuts", (*Nemesis).randomCuts},
}

// cutFrom parts the victims from some others: both ways, then only outwards, then only inwards.
func cutFrom(others []*testbed.Node, telling int) injury {
	kind := []string{"partial partition", "partial partition, outwards", "partial partition, inwards"}[telling%3]
	return injury{kind, func(b *blow) (func(), error) {
		b.detail = fmt.Sprint(testbed.Names(others))
		out, in := &testbed.Rule{From: b.victims, To: others, Cut: true}, &testbed.Rule{From: others, To: b.victims, Cut: true}
		return b.cluster.Network.Impose([][]*testbed.Rule{{out, in}, {out}, {in}}[telling%3]...), nil
	}}
}

func (n *Nemesis) strikeLeader(group string, how injury) strike {
	return strike{injury: how, victims: n.byRank(group)[:1], leader: true}
}

func (n *Nemesis) workersOf(area string) []*testbed.Node {
	return n.cluster.Where(func(node *testbed.Node) bool { return node.IsWorker() && node.Area == area })
}

func (n *Nemesis) gatewayLeaderFromCoordinator(random *rand.Rand, telling int) error {
	area := load.Pick(random, n.cluster.Groups()[1:])
	return n.during(random, n.strikeLeader(area, cutFrom(n.cluster.Members(record.Coordinator), telling)), n.load.AwaitCommit)
}

func (n *Nemesis) gatewayLeaderFromWorkers(random *rand.Rand, telling int) error {
	area := load.Pick(random, n.cluster.Groups()[1:])
	return n.during(random, n.strikeLeader(area, cutFrom(n.workersOf(area), telling)), n.load.AwaitCommit)
}

func (n *Nemesis) coordinatorLeaderFromArea(random *rand.Rand, telling int) error {
	gateways := n.cluster.Members(load.Pick(random, n.cluster.Groups()[1:]))
	return n.during(random, n.strikeLeader(record.Coordinator, cutFrom(gateways, telling)), n.load.AwaitCommit)
}

// noCoordinatorReachesAll parts each replica of the coordinator from another area. No choice of
// leaders can mend that.
func (n *Nemesis) noCoordinatorReachesAll(random *rand.Rand, telling int) error {
	var strikes []strike
	areas, coordinators := n.cluster.Groups()[1:], n.byRank(record.Coordinator)
	for i := range min(len(areas), len(coordinators)) {
		strikes = append(strikes, strike{injury: cutFrom(n.cluster.Members(areas[i]), telling), victims: coordinators[i : i+1], leader: i == 0})
	}
	return n.together(random, strikes, n.load.AwaitCommit)
}

// poorLeader impairs all that a leader sends. Runs would commit all the same, so the leader must
// also be seen to hand over.
func poorLeader(kind string, rule testbed.Rule) func(*Nemesis, *rand.Rand, int) error {
	poor := injury{kind, func(b *blow) (func(), error) {
		rule.From, rule.To = b.victims, b.others()
		return b.cluster.Network.Impose(&rule), nil
	}}
	return func(n *Nemesis, random *rand.Rand, telling int) error {
		s := n.strikeLeader(n.coordinatorThenArea(random, telling), poor)
		return n.during(random, s, func() error {
			if err := n.awaitSuccessor(s.victims[0]); err != nil {
				return err
			}
			return n.load.AwaitCommit()
		})
	}
}

func (n *Nemesis) awaitSuccessor(leader *testbed.Node) error {
	const patience = 2 * time.Minute
	for began := time.Now(); time.Since(began) < patience && n.wait(100*time.Millisecond) == nil; {
		if successor := n.cluster.Leader(n.ctx, leader.Group()); successor != nil && successor != leader {
			slog.Info("handed over", "from", leader.Name, "to", successor.Name, "after", time.Since(began).Round(100*time.Millisecond))
			return nil
		}
	}
	return fmt.Errorf("%s did not hand over within %s", leader.Name, patience)
}

// randomCuts spares a majority of each group and one worker of each area, whoever leads. Every link
// of any other node is cut, in each direction, with a chance of one in three.
func (n *Nemesis) randomCuts(random *rand.Rand, _ int) error {
	var spared []*testbed.Node
	for _, group := range n.cluster.Groups() {
		members := n.cluster.Members(group)
		spared = append(spared, without(members, []*testbed.Node{load.Pick(random, members)})...)
		if group != record.Coordinator {
			spared = append(spared, load.Pick(random, n.workersOf(group)))
		}
	}
	cuts := injury{"partial partitions at random", func(b *blow) (func(), error) {
		var rules []*testbed.Rule
		for _, from := range b.cluster.Nodes {
			to := b.cluster.Where(func(to *testbed.Node) bool {
				return b.random.IntN(3) == 0 && !(slices.Contains(spared, from) && slices.Contains(spared, to))
			})
			rules = append(rules, &testbed.Rule{From: []*testbed.Node{from}, To: to, Cut: true})
			b.detail += fmt.Sprintf("%s to %v; ", from.Name, testbed.Names(to))
		}
		return b.cluster.Network.Impose(rules...), nil
	}}
	return n.during(random, strike{injury: cuts, victims: without(n.cluster.Nodes, spared)}, n.load.AwaitCommit)
}
