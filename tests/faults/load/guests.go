package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// A guest is given a certificate, uses it, has it revoked, and goes on trying it for ever.
type guest struct {
	name   string
	client *http.Client
	// login is the secret of its link to the page, if it is the coordination service's guest.
	login string
}

// guestbook has all the guests that one party has had.
type guestbook struct {
	group  string
	mu     sync.Mutex
	guests []guest
}

// Administer waits until no guest's certificate is in force, and enrols none until resume is called.
func (l *Load) Administer() (resume func()) {
	l.hosting.Lock()
	return l.hosting.Unlock
}

func (l *Load) keepRevoking(book *guestbook, random *rand.Rand) {
	for l.working() {
		l.Host(book.group, random)
		l.rest(Between(random, 0, 20*time.Second))
	}
}

// Host gives a party one more guest, and returns once its revocation has been acknowledged.
// With pester the guest then calls one replica incessantly for a while, in the background.
func (l *Load) Host(group string, random *rand.Rand) (pester func(*testbed.Node, time.Duration)) {
	book := l.guestbooks[group]
	l.hosting.RLock()
	defer l.hosting.RUnlock()
	name, people := fmt.Sprint("guest-", l.keys.Add(1)), testbed.People(book.group)
	folder, role := filepath.Join(l.cluster.Dir, "guests", name), people[len(people)-1]
	if err := l.cluster.Enrol(book.group, folder, role, name); err != nil {
		l.log.Add(record.Entry{Exit: &record.Exit{At: record.Now(), Node: name, Status: err.Error()}})
		return func(*testbed.Node, time.Duration) {}
	}
	g := guest{name: name, client: l.cluster.Holder(book.group, folder, role)}
	l.anyOf(l.cluster.Members(book.group), func(node *testbed.Node) record.Call { return l.arrive(&g, node) })
	book.mu.Lock()
	book.guests = append(book.guests, g)
	book.mu.Unlock()
	Sleep(l.ctx, Between(random, time.Second, 4*time.Second))

	revoke := func(ctx context.Context, _ *record.Call) error {
		_, err := exec.CommandContext(ctx, "tieline", "party", "revoke", l.cluster.Party(book.group), name).Output()
		return err
	}
	for l.perform(record.Call{Op: record.Revoke, Holder: name}, patience, revoke).Code == record.ExitUnknown {
	}
	return func(node *testbed.Node, d time.Duration) {
		for wait := time.Duration(0); wait < d; wait += 20 * time.Millisecond {
			l.readers.Go(func() {
				Sleep(l.ctx, wait)
				if l.visit(g, node, record.VisitByCertificate); g.login != "" {
					l.visit(g, node, record.VisitByLogin)
				}
			})
		}
	}
}

// arrive is a guest's first visit. At the coordinator it logs in.
func (l *Load) arrive(g *guest, node *testbed.Node) record.Call {
	if node.Page == "" {
		return l.visit(*g, node, record.VisitByCertificate)
	}
	call := record.Call{Op: record.VisitByCertificate, Node: node.Name, Holder: g.name}
	return l.perform(call, runTimeout, func(ctx context.Context, _ *record.Call) error {
		reply, err := api.NewControlRoomServiceClient(g.client, node.URL).CreateLogin(ctx, &pb.CreateLoginRequest{})
		for _, link := range reply.GetLinks() {
			_, g.login, _ = strings.Cut(link, "#login=")
		}
		return err
	})
}

// keepVisiting has the newest guest try every replica often, and the earlier ones now and then.
func (l *Load) keepVisiting(book *guestbook, random *rand.Rand) {
	for l.ctx.Err() == nil {
		book.mu.Lock()
		guests := book.guests
		book.mu.Unlock()
		if len(guests) == 0 {
			Sleep(l.ctx, retryPause)
			continue
		}
		g, op, node := guests[len(guests)-1], record.VisitByCertificate, Pick(random, l.cluster.Members(book.group))
		if random.IntN(3) == 0 {
			g = Pick(random, guests)
		}
		if g.login != "" && random.IntN(2) == 0 {
			op = record.VisitByLogin
		}
		l.impatiently(random, func() { l.visit(g, node, op) })
	}
}

func (l *Load) visit(g guest, node *testbed.Node, op record.Op) record.Call {
	call := record.Call{Op: op, Node: node.Name, Holder: g.name}
	return l.perform(call, readTimeout, func(ctx context.Context, _ *record.Call) (err error) {
		switch {
		case op == record.VisitByLogin:
			page := api.NewControlRoomServiceClient(bearer(g.login), node.Page, connect.WithProtoJSON())
			_, err = page.GetOverview(ctx, &pb.GetOverviewRequest{})
		case node.Gateway != nil:
			_, err = api.NewGatewayServiceClient(g.client, node.URL).GetArea(ctx, &pb.GetAreaRequest{})
		default:
			_, err = api.NewCoordinatorServiceClient(g.client, node.URL).GetSchedule(ctx, &pb.GetScheduleRequest{})
		}
		return err
	})
}

// bearer is a browser with a login.
type bearer string

func (b bearer) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+string(b))
	return http.DefaultClient.Do(request)
}
