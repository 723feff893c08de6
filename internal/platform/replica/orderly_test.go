package replica_test

import (
	"fmt"
	"testing"
)

func TestMembersRestartInOrderWhileAMinorityIsDead(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			g := startGroup(t, size)
			alive := g.members[size/2:]
			g.stop(g.members[:size/2]...)
			for round := range 3 {
				g.put("version", fmt.Sprint(round))
				victim, _, _ := g.roles()
				if round > 0 { // a follower
					if victim == alive[0] {
						victim = alive[1]
					} else {
						victim = alive[0]
					}
				}
				g.stop(victim)
				g.start(victim)
				g.expect("version", fmt.Sprint(round), alive...)
			}
		})
	}
}

func TestOnlyAMemberThatStoppedInOrderKeepsItsOwnState(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			g := startGroup(t, size)
			_, _, followers := g.roles()
			m := followers[0]
			// restart reports whether the member has copied the state, and not just what it lacked.
			restart := func(version string, meanwhile func()) bool {
				g.awaitReady(g.members...)
				term := m.RaftTerm()
				g.stop(m)
				meanwhile()
				g.put("version", version)
				g.start(m)
				g.expect("version", version, m)
				return m.copied.Load() && m.RaftTerm() == term // After an election it cannot tell.
			}
			var rollBack func()
			if restart("1", func() { rollBack = copyDisk(t, m.DataDir) }) {
				t.Error("it has copied the whole state after an orderly stop")
			}
			if restart("2", rollBack); !m.copied.Load() {
				t.Error("it has kept the disk of an earlier stop")
			}
		})
	}
}

// The survivor would vouch for the first stop if nothing had told it of the second life, and for the
// second stop if it did not ask which one the disk records.
func TestACopyFromAnEarlierOrderlyStopDoesNotVote(t *testing.T) {
	g := startGroup(t, 3)
	a, _, rest := g.roles()
	b, c := rest[0], rest[1]
	g.put("version", "1")
	g.stop(b)
	rollBack := copyDisk(t, b.DataDir)
	g.start(b)
	g.awaitReady(b)
	g.put("version", "2")
	g.stop(a, b)

	rollBack()
	g.start(b)
	g.awaitWaiting(b, "nor does "+a.Name+", which may hold writes")
	g.start(a)
	g.expect("version", "2", a, b, c)
}
