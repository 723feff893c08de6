package controlroom

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/platform/connlimit"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/publish"
	"tieline/internal/serve/rpc"
)

const (
	usualLifetime   = 12 * time.Hour // a shift
	longestLifetime = 7 * 24 * time.Hour
	// loginsKept is how many one person can have, and loginsOfAParty bounds what an organisation can store.
	loginsKept, loginsOfAParty = 100, 1000
	// mostCleared is how many expired logins go in one write.
	mostCleared = 32
	// secretsKept is how many of its latest logins cannot be made again by a late copy of their request.
	secretsKept = 1000
	// loginWork is the cost of a write that every replica must sync, in records read. It allows an area five a second.
	loginWork = 380
)

var usableSecret = regexp.MustCompile(`^[A-Za-z0-9]{26,100}$`)

// logins issues and checks logins. They are in the store, so every replica knows them. A login is
// "<organisation's tag>.<secret>", and only a hash of the secret is kept.
type logins struct {
	store  store.Store
	verify func([]*x509.Certificate) (identity.Identity, error)
	now    func() time.Time
	// freshNow asks the other replicas first, in case the clock has only just jumped.
	freshNow func(context.Context) time.Time
	guesses  *connlimit.Pace

	mu    sync.Mutex
	known map[string]session // by key
}

func newLogins(s store.Store, verify func([]*x509.Certificate) (identity.Identity, error), now func() time.Time) *logins {
	return &logins{
		store: s, verify: verify, now: now, freshNow: func(context.Context) time.Time { return now() },
		guesses: connlimit.NewPace(guessesPerSecond), known: map[string]session{},
	}
}

func (g *Group) CreateLogin(ctx context.Context, request *pb.CreateLoginRequest) (*pb.CreateLoginResponse, error) {
	lifetime := cmp.Or(request.Lifetime.AsDuration(), usualLifetime)
	if lifetime < 0 || lifetime > longestLifetime {
		return nil, machine.InputErrorf("lifetime: must be positive and at most %v, not %v", longestLifetime, lifetime)
	}
	if request.Secret != "" && !usableSecret.MatchString(request.Secret) {
		return nil, machine.InputErrorf("secret: must be from 26 to 100 random letters and digits")
	}
	if err := rpc.Charge(ctx, loginWork); err != nil {
		return nil, err
	}
	pages := g.pages(ctx)
	if len(pages) == 0 {
		return nil, machine.InputErrorf("no replica that answers serves the page: see `page` in its node.json")
	}
	holder := identity.FromContext(ctx)
	record := &records.Login{MayAct: holder.Is(identity.Dispatcher) && !request.ReadOnly, Pages: pages}
	login, err := g.logins.create(ctx, record, holder, identity.ChainFromContext(ctx), lifetime, request.Secret)
	if err != nil {
		return nil, err
	}
	response := &pb.CreateLoginResponse{Expires: record.Expires, MayAct: record.MayAct}
	for _, page := range pages {
		// A browser sends a fragment to no server, so it reaches no log.
		response.Links = append(response.Links, page+"/#login="+login)
	}
	return response, nil
}

// create completes a record with its certificates and its end, and stores it. A secret that has been used
// before makes no login, so a late copy of a request neither undoes a logout nor ends another login.
func (l *logins) create(
	ctx context.Context, record *records.Login, holder identity.Identity, chain []*x509.Certificate, lifetime time.Duration, secret string,
) (login string, err error) {
	now := l.freshNow(ctx)
	expires := slices.MinFunc([]time.Time{now.Add(lifetime), chain[0].NotAfter}, time.Time.Compare)
	record.Expires, record.Holder = timestamppb.New(expires), holder.String()
	for _, certificate := range chain {
		record.CertificatesDer = append(record.CertificatesDer, certificate.Raw)
	}
	login = digest(holder.Area)[:8] + "." + cmp.Or(secret, rand.Text())
	prefix, name := locate(login)
	usedPrefix := "used-" + prefix
	var used []string
	if err := store.Read(ctx, l.store, store.Names(usedPrefix, &used)); err != nil || slices.Contains(used, name) {
		return login, err
	}
	change := store.Change{If: []store.Condition{store.Absent(usedPrefix + name)}, Put: []store.Entry{store.Record(prefix+name, record)}}
	if change.Delete, err = l.roomFor(ctx, prefix, record.Holder, now); err != nil {
		return "", err
	}
	change.PutRecent(usedPrefix, used, secretsKept, name, nil)
	_, err = l.store.Write(ctx, change)
	return login, err
}

// roomFor returns the logins that go as a holder gets another: expired ones, or else its own oldest, but never another's.
func (l *logins) roomFor(ctx context.Context, prefix, holder string, now time.Time) ([]store.Span, error) {
	found, err := l.store.Read(ctx, []store.Span{store.Under(prefix)})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(found[0], func(a, b store.Entry) int { return cmp.Compare(a.Revision, b.Revision) })
	var expired, own []store.Span
	for _, entry := range found[0] {
		var other records.Login
		if proto.Unmarshal(entry.Value, &other) != nil || (session{Login: &other}).expired(now) {
			expired = append(expired, store.Key(entry.Key))
		} else if other.Holder == holder {
			own = append(own, store.Key(entry.Key))
		}
	}
	gone := expired[:min(len(expired), mostCleared)]
	switch {
	case len(own) < loginsKept && len(found[0])-len(gone) < loginsOfAParty:
		return gone, nil
	case len(own) > 0:
		return append(gone, own[0]), nil
	}
	return nil, fmt.Errorf("%w: this party has %d logins already: log out of one, or wait until one ends", publish.ErrNotAllowed, loginsOfAParty)
}

// locate gives the two parts of a login's key.
func locate(login string) (prefix, name string) {
	tag, _, _ := strings.Cut(login, ".")
	return publish.LoginPrefix + digest(tag)[:16] + "/", digest(login)
}

func keyOf(login string) string {
	prefix, name := locate(login)
	return prefix + name
}

func digest(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }
