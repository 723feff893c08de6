package replica_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/platform/replica"
	"tieline/internal/protocol/placement"
	"tieline/internal/serve/presence"
)

var hangs = map[string]func(*replica.Replica) func(){
	"database": (*replica.Replica).HangDatabase,
	"log":      (*replica.Replica).HangLog,
}

func (g *group) awaitHung(m *member) {
	g.t.Helper()
	eventually(g.t, func() error {
		if _, err := get(g.t, m, "any"); err == nil || !strings.Contains(err.Error(), "its disk hangs") {
			return fmt.Errorf("%s does not name its disk: %v", m.Name, err)
		}
		return nil
	})
}

// wantNamedInStatus checks what `tieline status` is told by a member whose disk hangs.
func wantNamedInStatus(t *testing.T, m *member) {
	t.Helper()
	eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, _, err := presence.Status(ctx, m.Replica, m.Replica); err == nil || !strings.Contains(err.Error(), "its disk hangs") {
			return fmt.Errorf("the status of %s does not name its disk: %v", m.Name, err)
		}
		return nil
	})
}

func TestALeaderWhoseDiskHangsGivesWay(t *testing.T) {
	for name, hang := range hangs {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 3)
			old, _, rest := g.roles()
			release := hang(old.Replica)
			defer release()
			eventually(t, func() error {
				if old.term.Load() != nil || old.LeaderName() == old.Name {
					return errors.New("it still takes itself to lead")
				}
				return nil
			})
			g.put("version", "1")
			g.expect("version", "1", rest...)
			g.awaitHung(old)
			wantNamedInStatus(t, old)
			release()
			g.expect("version", "1", old)
		})
	}
}

func TestALeaderWhoseLogHangsGivesWayThoughItReachesNobody(t *testing.T) {
	g := startGroup(t, 3)
	old, term, rest := g.roles()
	defer old.HangLog()()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, _ = term.Write(ctx, store.Change{Put: []store.Entry{{Key: "stuck"}}}) // Raft's loop now waits for the disk.
	g.crash(rest...)
	eventually(t, func() error {
		if old.term.Load() != nil || old.LeaderName() == old.Name {
			return errors.New("it still takes itself to lead, and keeps its workers")
		}
		return nil
	})
}

func TestACallEndsOnTimeThoughTheDiskHangs(t *testing.T) {
	only := startGroup(t, 1).members[0]
	defer only.HangDatabase()()
	ended := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := only.Read(ctx, []store.Span{store.Key("any")})
		ended <- err
	}()
	eventually(t, func() error {
		if len(ended) == 0 {
			return errors.New("the read still waits")
		}
		return nil
	})
	if err := <-ended; !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("the read gave %v", err)
	}
}

// A group of one is the case in which the slow disk is everybody's.
func TestNobodyGivesWayOnADiskThatIsSlowForEverybody(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			g := startGroup(t, size)
			g.roles()
			var releases []func()
			for _, m := range g.members {
				releases = append(releases, m.HangDatabase())
				defer releases[len(releases)-1]()
			}
			for _, m := range g.members {
				eventually(t, func() error {
					for _, each := range g.members {
						must(t, each.Unfit())
					}
					if m.Hung() == nil {
						return fmt.Errorf("%s does not report its disk", m.Name)
					}
					return nil
				})
				wantNamedInStatus(t, m)
			}
			if waited := g.members[0].Position().DiskDelay; waited < 2*placement.DiskPatience {
				t.Errorf("it has waited for only %v", waited)
			}
			for _, release := range releases {
				release()
			}
			g.put("version", "1")
		})
	}
}
