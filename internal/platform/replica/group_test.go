package replica_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
)

// group runs replicas in this process.
type group struct {
	t           *testing.T
	authorities *identitytest.Authorities
	members     []*member
	options     []replica.Option
}

type member struct {
	replicatest.Member
	*replica.Replica // nil while stopped
	term             atomic.Pointer[replica.Term]
	// copied says whether it took another member's state when it last joined.
	copied atomic.Bool
}

func startGroup(t *testing.T, size int, options ...replica.Option) *group {
	t.Parallel()
	g := &group{t: t, authorities: identitytest.New(t, "north"), options: options}
	g.adopt(replicatest.Coordinator(t, g.authorities, size))
	g.start(g.members...)
	g.awaitReady(g.members...)
	return g
}

func (g *group) adopt(founded []replicatest.Member) {
	for _, m := range founded {
		g.members = append(g.members, &member{Member: m})
	}
	g.t.Cleanup(func() { g.stop(g.members...) })
}

func (g *group) start(members ...*member) {
	for _, m := range members {
		log := slog.New(slog.NewTextHandler(g.t.Output(), &slog.HandlerOptions{ReplaceAttr: m.noteSource})).With("node", m.Name)
		started, err := replica.Start(m.Node, log, g.options...)
		must(g.t, err)
		m.Replica = started
		led := make(chan struct{})
		g.t.Cleanup(func() { <-led }) // so that it logs nothing after the test
		go func() {
			defer close(led)
			started.Lead(g.t.Context(), func(ctx context.Context, term *replica.Term) error {
				m.term.Store(term)
				<-ctx.Done()
				m.term.CompareAndSwap(term, nil)
				return nil
			})
		}()
	}
}

func (m *member) noteSource(_ []string, logged slog.Attr) slog.Attr {
	if logged.Key == "state_from" {
		m.copied.Store(logged.Value.String() != m.Name)
	}
	return logged
}

func (g *group) stop(members ...*member) {
	for _, m := range members {
		if m.Replica != nil {
			m.Close()
			m.Replica = nil
			m.term.Store(nil)
		}
	}
}

// crash stops members so that their disks have no record of an orderly stop.
func (g *group) crash(members ...*member) {
	g.stop(members...)
	for _, m := range members {
		wipe(g.t, filepath.Join(m.DataDir, "member/orderly-stop"))
	}
}

func (g *group) awaitReady(members ...*member) {
	g.t.Helper()
	for _, m := range members {
		eventually(g.t, m.Ready)
	}
}

// awaitWaiting waits for a member to give this reason for not being ready.
func (g *group) awaitWaiting(m *member, reason string) {
	g.t.Helper()
	eventually(g.t, func() error {
		_, err := get(g.t, m, "any")
		if err == nil {
			g.t.Fatalf("%s answers, but should wait", m.Name)
		}
		if !strings.Contains(err.Error(), reason) {
			return err
		}
		return nil
	})
}

// roles returns the leader, its term and the other members.
func (g *group) roles() (leader *member, term *replica.Term, rest []*member) {
	g.t.Helper()
	eventually(g.t, func() error {
		for _, leader = range g.members {
			if term = leader.term.Load(); term != nil {
				_, err := term.Write(g.t.Context(), put("probe", ""))
				return err
			}
		}
		return fmt.Errorf("no leader")
	})
	for _, m := range g.members {
		if m != leader {
			rest = append(rest, m)
		}
	}
	return leader, term, rest
}

func (g *group) put(key, value string) {
	g.t.Helper()
	eventually(g.t, func() error {
		_, term, _ := g.roles()
		_, err := term.Write(g.t.Context(), put(key, value))
		return err
	})
}

// expect fails if the first answer of any of the members is not this value.
func (g *group) expect(key, value string, members ...*member) {
	g.t.Helper()
	for _, m := range members {
		eventually(g.t, func() error {
			got, err := get(g.t, m, key)
			if err == nil && got != value {
				g.t.Fatalf("%s has %s = %.40q, want %.40q", m.Name, key, got, value)
			}
			return err
		})
	}
}

func put(key, value string) store.Change {
	return store.Change{Put: []store.Entry{{Key: key, Value: []byte(value)}}}
}

func get(t *testing.T, s store.Store, key string) (string, error) {
	var value []byte
	err := store.Read(t.Context(), s, store.Bytes(key, &value))
	return string(value), err
}

func wipe(t testing.TB, dir string) { must(t, os.RemoveAll(dir)) }

// copyDisk returns a function that puts the directory back as it is now.
func copyDisk(t *testing.T, dir string) (rollBack func()) {
	saved := t.TempDir()
	eventually(t, func() error { // a running member may rename a file under the copy
		wipe(t, saved)
		return os.CopyFS(saved, os.DirFS(dir))
	})
	return func() {
		wipe(t, dir)
		must(t, os.CopyFS(dir, os.DirFS(saved)))
	}
}

// eventually allows the two minutes in which a replica must be back.
func eventually(t testing.TB, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestALeaderHandsOverBeforeItStops(t *testing.T) {
	g := startGroup(t, 3)
	g.put("version", "1")
	leader, _, rest := g.roles()
	eventually(t, func() error { // A leader that has not yet heard from the others rightly stops without one.
		for _, m := range rest {
			if leader.Peer(m.Name).Distance.IsCut() {
				return fmt.Errorf("%s has not answered a probe", m.Name)
			}
		}
		return nil
	})
	g.stop(leader)
	// Without a handover both would follow the old leader until their election timers ran out.
	first, _ := rest[0].Leader()
	second, _ := rest[1].Leader()
	if first.Name == leader.Name && second.Name == leader.Name {
		t.Errorf("%s has stopped, and is still followed", leader.Name)
	}
}
