package replica_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	bolt "go.etcd.io/bbolt"

	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
)

const marker = "a value that is easy to find on a disk"

// harm prepares while the member runs, and returns what to do once it has stopped.
type harm func(t *testing.T, dir string) func()

var harms = map[string]harm{
	"intact":          func(*testing.T, string) func() { return func() {} },
	"wiped":           func(t *testing.T, dir string) func() { return func() { wipe(t, dir) } },
	"rolled back":     copyDisk,
	"log flipped":     rewrite("member/wal/*.wal", flipMarker),
	"log cut short":   rewrite("member/wal/*.wal", func(b []byte) []byte { return b[:bytes.Index(b, []byte(marker))] }),
	"log overwritten": rewrite("member/wal/*.wal", overwrite),
	"value flipped":   rewrite("member/snap/db", flipMarker),
	"db cut short":    rewrite("member/snap/db", func(b []byte) []byte { return b[:3*4096] }),
	"db overwritten":  rewrite("member/snap/db", overwrite),
	"record lost":     loseRecord,
}

// loseRecord leaves a database well formed but short of a record, as a copy of one in use can be.
func loseRecord(t *testing.T, dir string) func() {
	return func() {
		db, err := bolt.Open(filepath.Join(dir, "member/snap/db"), 0o600, nil)
		must(t, err)
		must(t, db.Update(func(tx *bolt.Tx) error {
			records := tx.Bucket([]byte("key")).Cursor()
			for _, record := records.First(); !bytes.Contains(record, []byte(marker)); {
				_, record = records.Next()
			}
			return records.Delete()
		}))
		must(t, db.Close())
	}
}

func rewrite(pattern string, change func([]byte) []byte) harm {
	return func(t *testing.T, dir string) func() {
		return func() {
			paths, _ := filepath.Glob(filepath.Join(dir, pattern))
			content, err := os.ReadFile(paths[0])
			must(t, err)
			must(t, os.WriteFile(paths[0], change(content), 0o600))
		}
	}
}

func flipMarker(b []byte) []byte {
	return bytes.ReplaceAll(b, []byte(marker), bytes.ToUpper([]byte(marker)))
}

func overwrite(b []byte) []byte {
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestAMemberReturnsWithAnyDisk(t *testing.T) {
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 3)
			victim, _, rest := g.roles()
			strike := harm(t, victim.DataDir)
			g.put("version", marker)
			g.expect("version", marker, victim)
			g.stop(victim)
			strike()
			g.put("while away", "yes")
			g.start(victim)
			g.expect("version", marker, victim)
			g.expect("while away", "yes", victim)

			g.stop(rest[0]) // so that the next write needs the victim's vote
			g.put("after", "yes")
		})
	}
}

// The harmed member is one of only two that hold the last write.
func TestAColdGroupKeepsEveryWrite(t *testing.T) {
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 3)
			victim, _, rest := g.roles()
			g.stop(rest[0])
			strike := harm(t, victim.DataDir)
			g.put("version", marker)
			g.expect("version", marker, victim)
			g.stop(g.members...)
			strike()
			g.start(g.members...)
			g.expect("version", marker, g.members...)
		})
	}
}

func TestAMajorityRestartsAroundAMemberThatStayedUp(t *testing.T) {
	g := startGroup(t, 3)
	g.put("version", "1")
	_, _, followers := g.roles()
	g.crash(followers...)
	g.start(followers[0])
	g.awaitWaiting(followers[0], "nor does "+followers[1].Name+",")
	g.start(followers[1])
	g.expect("version", "1", g.members...)
}

func TestTwoOfFiveLoseTheirDisks(t *testing.T) {
	g := startGroup(t, 5)
	leader, _, rest := g.roles()
	g.stop(rest[2:]...)
	rollBack := copyDisk(t, leader.DataDir)
	g.put("version", "1") // of its three copies, one will remain
	g.stop(g.members...)
	rollBack()
	wipe(t, rest[0].DataDir)
	g.start(g.members...)
	g.expect("version", "1", g.members...)

	// With a working leader, a member need not wait for another that is away.
	g.stop(rest[:2]...)
	wipe(t, rest[0].DataDir)
	g.start(rest[0])
	g.expect("version", "1", rest[0])
}

func TestAMemberReturnsAfterTheLogHasMovedOn(t *testing.T) {
	g := startGroup(t, 3)
	leader, _, rest := g.roles()
	g.stop(rest[0])
	for i := range 1200 { // past two snapshots
		_, _ = leader.Write(t.Context(), put("round", fmt.Sprint(i)))
	}
	g.put("round", "last")
	g.start(rest[0])
	g.expect("round", "last", rest[0])
	g.stop(g.members...)
	g.start(g.members...)
	g.expect("round", "last", g.members...)
}

func TestALoneReplicaRestartsButNeverFoundsItselfAgain(t *testing.T) {
	g := startGroup(t, 1)
	lone := g.members[0]
	g.put("version", "1")
	g.stop(lone)
	if replica.Found(lone.Node) == nil {
		t.Fatal("founded a group over its own state")
	}
	g.start(lone)
	g.expect("version", "1", lone)
	g.stop(lone)
	wipe(t, lone.DataDir)
	g.start(lone)
	g.awaitWaiting(lone, "no member has a readable disk")
}

func TestAMemberIsReplacedAtAnotherAddress(t *testing.T) {
	g := startGroup(t, 3)
	g.put("version", "1")
	moved := g.members[2]
	g.stop(moved)
	wipe(t, moved.DataDir)
	_, term, _ := g.roles()
	card := identity.Card{Serial: 2, Replicas: slices.Clone(moved.Group())}
	card.Replicas[2].Peer = replicatest.FreeAddress(t)
	moved.Listen.Peer = card.Replicas[2].Peer
	g.publish(card, g.members[0])
	g.start(moved)
	g.expect("version", "1", moved)
	if _, after, _ := g.roles(); after != term {
		t.Error("the others did not simply carry on")
	}
}

func TestAMemberCannotShrinkItsGroupByConfiguration(t *testing.T) {
	g := startGroup(t, 3)
	g.stop(g.members...)
	m := g.members[0]
	m.Members = m.Group()[:1]
	g.start(m)
	g.awaitWaiting(m, "the configured members are not the group's")
}
