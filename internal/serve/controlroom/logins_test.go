package controlroom

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/protocol/publish/participant"
	"tieline/internal/serve/rpc"
)

// flaky is a store that counts its reads, and fails them while it is down.
type flaky struct {
	storetest.Memory
	down  bool
	reads atomic.Int64
}

func (f *flaky) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	if f.reads.Add(1); f.down {
		return nil, store.ErrUnavailable
	}
	return f.Memory.Read(ctx, spans)
}

// group is two replicas' logins, on one store and one clock.
type group struct {
	*testing.T
	flaky
	now         time.Time
	revoked     bool
	authorities *identitytest.Authorities
	one, other  *logins
}

var (
	north      = identity.Identity{Area: "north", Role: identity.Operator, Name: "n"}
	dispatcher = identity.Identity{Role: identity.Dispatcher, Name: "d"}
)

func newGroup(t *testing.T) *group {
	g := &group{T: t, flaky: flaky{Memory: storetest.Memory{}}, now: time.Now(), authorities: identitytest.New(t, "north")}
	coordinator := g.authorities.Credentials(identity.Identity{Role: identity.Coordinator, Name: "c"})
	verify := func(chain []*x509.Certificate) (identity.Identity, error) {
		if g.revoked {
			return identity.Identity{}, errors.New("revoked")
		}
		return coordinator.Verify(chain)
	}
	now := func() time.Time { return g.now }
	g.one, g.other = newLogins(&g.flaky, verify, now), newLogins(&g.flaky, verify, now)
	return g
}

func (g *group) chain(holder identity.Identity) []*x509.Certificate {
	leaf, err := x509.ParseCertificate(g.authorities.Issue(holder.Area, holder).Certificate[0])
	if err != nil {
		g.Fatal(err)
	}
	return []*x509.Certificate{leaf}
}

func (g *group) logIn(holder identity.Identity, lifetime time.Duration) string {
	login, err := g.one.create(g.Context(), &records.Login{}, holder, g.chain(holder), lifetime, "")
	if err != nil {
		g.Fatal(err)
	}
	return login
}

// expect checks a login at the replica that did not make it, some time later.
func (g *group) expect(login string, after time.Duration, want error) {
	g.Helper()
	g.now = g.now.Add(after)
	if _, err := g.other.check(g.Context(), "honest", login); !errors.Is(err, want) {
		g.Fatalf("got %v, want %v", err, want)
	}
}

func TestALoginHoldsAtEveryReplicaUntilItExpires(t *testing.T) {
	g := newGroup(t)
	login := g.logIn(north, time.Minute)
	if s, err := g.other.check(t.Context(), "honest", login); err != nil || s.holder != north {
		t.Fatalf("the holder is %v: %v", s.holder, err)
	}
	g.expect(login+"x", 0, errNoLogin)
	g.expect(login, time.Minute-time.Millisecond, nil)
	g.expect(login, time.Millisecond, errNoLogin)
}

func TestAClockThatHasJustJumpedNeitherEndsNorLengthensALogin(t *testing.T) {
	for _, jump := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		g := newGroup(t)
		for _, replica := range []*logins{g.one, g.other} {
			replica.freshNow = func(context.Context) time.Time { return g.now }
		}
		g.one.now = func() time.Time { return g.now.Add(jump) }
		login := g.logIn(north, time.Minute)
		if _, err := g.one.check(t.Context(), "honest", login); err != nil {
			t.Errorf("with a clock that is %v ahead: %v", jump, err)
		}
		g.expect(login, 0, nil)
		g.expect(login, time.Minute, errNoLogin)
	}
}

func TestALoginEndsWithItsCertificate(t *testing.T) {
	g := newGroup(t)
	chain := g.chain(north)
	record := &records.Login{}
	if _, _ = g.one.create(t.Context(), record, north, chain, 1<<62, ""); !record.Expires.AsTime().Equal(chain[0].NotAfter) {
		t.Errorf("it lasts until %v, and its certificate until %v", record.Expires.AsTime(), chain[0].NotAfter)
	}
	login := g.logIn(north, time.Hour)
	g.expect(login, 0, nil)
	g.revoked, g.down = true, true
	g.expect(login, recheckInterval, errNoLogin)
}

func TestALogoutReachesTheOtherReplicas(t *testing.T) {
	g := newGroup(t)
	login := g.logIn(north, time.Hour)
	g.expect(login, 0, nil)
	if err := g.one.end(t.Context(), login); err != nil {
		t.Fatal(err)
	}
	g.expect(login, recheckInterval, errNoLogin)
}

func TestWithoutAMajorityOnlyKnownLoginsHoldAndNoneIsSaidToHaveEnded(t *testing.T) {
	g := newGroup(t)
	known, unknown := g.logIn(north, time.Hour), g.logIn(north, time.Hour)
	g.expect(known, 0, nil)
	g.down = true
	g.expect(known, time.Minute, nil)
	g.expect(unknown, 0, store.ErrUnavailable)
}

func TestAnOrganisationPushesOutOnlyItsOwnLogins(t *testing.T) {
	g := newGroup(t)
	theirs, oldest, second := g.logIn(dispatcher, time.Hour), g.logIn(north, time.Hour), g.logIn(north, time.Hour)
	for range loginsKept - 1 {
		g.logIn(north, time.Hour)
	}
	g.expect(oldest, 0, errNoLogin)
	g.expect(second, 0, nil)
	g.expect(theirs, 0, nil)
}

func TestAReaderEndsNoDispatchersLogin(t *testing.T) {
	g := newGroup(t)
	desk := g.logIn(dispatcher, time.Hour)
	reader := func(i int) identity.Identity {
		return identity.Identity{Role: identity.Reader, Name: fmt.Sprint("r", i)}
	}
	for i := range loginsOfAParty + loginsKept {
		holder := reader(min(i/loginsKept, loginsOfAParty/loginsKept-1))
		g.logIn(holder, time.Minute)
	}
	g.expect(desk, 0, nil)
	if _, err := g.one.create(t.Context(), &records.Login{}, reader(99), g.chain(reader(99)), time.Minute, ""); err == nil {
		t.Error("a party can store any number of logins")
	}
	g.expect(desk, time.Minute, nil)
	g.expect(g.logIn(dispatcher, time.Hour), 0, nil) // Those that have expired do not count.
	g.expect(desk, recheckInterval, nil)
}

func TestNoAnswerLeavesOnceItsLoginHasEnded(t *testing.T) {
	logOut := func(g *group, login string) {
		_ = g.one.end(g.Context(), login)
		g.now = g.now.Add(recheckInterval)
	}
	for name, c := range map[string]struct {
		before, during func(g *group, login string)
		majority       rpc.Majority
		want           int
	}{
		"nothing":            {nil, nil, rpc.WithMajority, http.StatusOK},
		"revoked meanwhile":  {nil, func(g *group, _ string) { g.revoked = true }, rpc.WithMajority, http.StatusUnauthorized},
		"ended meanwhile":    {nil, logOut, rpc.WithMajority, http.StatusUnauthorized},
		"expired meanwhile":  {nil, func(g *group, _ string) { g.now = g.now.Add(time.Hour) }, rpc.WithMajority, http.StatusUnauthorized},
		"the store was slow": {func(g *group, login string) { logOut(g, login); g.down = true }, func(g *group, _ string) { g.down = false }, rpc.WithMajority, http.StatusUnauthorized},
		"health, alone":      {func(g *group, _ string) { g.down, g.now = true, g.now.Add(time.Minute) }, nil, rpc.EvenAlone, http.StatusOK},
	} {
		g := newGroup(t)
		login := g.logIn(dispatcher, time.Hour)
		happen := func(event func(*group, string)) {
			if event != nil {
				event(g, login)
			}
		}
		g.expect(login, 0, nil)
		happen(c.before)
		p := &page{logins: g.other, batches: newBatches(rate.NewLimiter(rate.Inf, 1))}
		p.Gate.Policy = rpc.Policy{"/call": rpc.Allow([]identity.Role{identity.Dispatcher}, c.majority, rpc.NoVersion, rpc.Redacted)}
		p.Calls = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { happen(c.during) })
		request, response := httptest.NewRequest(http.MethodPost, "/call", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+login)
		if p.guarded(p.read).ServeHTTP(response, request); response.Code != c.want {
			t.Errorf("%s: %d %s", name, response.Code, response.Body)
		}
	}
}

func TestTheStoreHoldsNoSecret(t *testing.T) {
	g := newGroup(t)
	_, secret, _ := strings.Cut(g.logIn(north, time.Hour), ".")
	if len(g.Memory) == 0 {
		t.Fatal("nothing was stored")
	}
	for key, entry := range g.Memory {
		if strings.Contains(key+string(entry.Value), secret) {
			t.Errorf("%s gives the login away", key)
		}
	}
}

func TestGuessesAreRationedAndLockNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGroup(t), time.Now()
		known, fresh := g.logIn(north, time.Hour), g.logIn(north, time.Hour)
		g.expect(known, 0, nil)
		g.reads.Store(0)
		for range 10 * guessesPerSecond {
			go g.other.check(t.Context(), "stranger", "guess")
			synctest.Wait()
		}
		if reads := g.reads.Load(); reads > guessesPerSecond {
			t.Errorf("guesses caused %d reads at one instant", reads)
		}
		if g.expect(known, recheckInterval, nil); time.Since(began) > 0 {
			t.Error("a known login waited")
		}
		if g.expect(fresh, 0, nil); time.Since(began) > 3*time.Second/guessesPerSecond {
			t.Errorf("a new login from another address waited for %v", time.Since(began))
		}
	})
}

func TestALoginThatIsNoLongerUsedIsForgotten(t *testing.T) {
	g := newGroup(t)
	g.expect(g.logIn(north, time.Hour), 0, nil)
	if g.expect(g.logIn(north, time.Hour), 2*sessionMemory, nil); len(g.other.known) != 1 {
		t.Errorf("%d logins are in memory", len(g.other.known))
	}
}

func TestTheCopiesOfARequestMakeOneLoginAndUndoNoLogout(t *testing.T) {
	g := newGroup(t)
	other, chain := g.logIn(north, time.Hour), g.chain(north)
	send := func() string {
		login, err := g.one.create(t.Context(), &records.Login{}, north, chain, time.Hour, strings.Repeat("s", 26))
		if err != nil {
			t.Fatal(err)
		}
		return login
	}
	login := send()
	for range loginsKept {
		if send() != login {
			t.Fatal("a copy got another login")
		}
	}
	g.expect(other, 0, nil)
	g.expect(login, 0, nil)
	if err := g.one.end(t.Context(), login); err != nil {
		t.Fatal(err)
	}
	g.expect(send(), recheckInterval, errNoLogin)
}

// One replica may have a wrong clock, or may not yet have the holder's new authority. The page takes its 401 for the end.
func TestALogOutEndsALoginEvenAtAReplicaThatDoubtsItsCertificate(t *testing.T) {
	g := newGroup(t)
	login, p := g.logIn(dispatcher, time.Hour), &page{logins: g.one}
	g.one.verify = func([]*x509.Certificate) (identity.Identity, error) {
		return identity.Identity{}, errors.New("not yet valid")
	}
	request := httptest.NewRequest(http.MethodDelete, "/login", nil)
	request.Header.Set("Authorization", "Bearer "+login)
	p.guarded(p.logOut).ServeHTTP(httptest.NewRecorder(), request)
	g.expect(login, 0, errNoLogin)
}

func TestARestoreUndoesNoLogout(t *testing.T) {
	g := newGroup(t)
	login := g.logIn(north, time.Hour)
	backup := maps.Clone(g.Memory)
	if err := g.one.end(t.Context(), login); err != nil {
		t.Fatal(err)
	}
	g.Memory, backup[store.RestoredKey] = backup, store.Entry{Key: store.RestoredKey}
	area := participant.Area{
		Store:   g.Memory,
		Inquire: func(context.Context, *pb.Inquiry) (*pb.Decisions, error) { return &pb.Decisions{}, nil },
	}
	if err := area.Follow(t.Context(), &pb.Agenda{}); err != nil {
		t.Fatal(err)
	}
	g.expect(login, recheckInterval, errNoLogin)
	g.expect(g.logIn(north, time.Hour), 0, nil)
}
