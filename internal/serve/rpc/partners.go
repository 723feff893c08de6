package rpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/platform/identity"
)

// What a partner, which is any party but the replica's own, may ask of one replica. Its nodes have
// one budget and its people another. Work is counted in records read from the store.
const (
	workPerSecond  = 2000
	nodeCallWork   = 4
	personCallWork = 20
	// bytesPerWork is what a large record counts by, for a partner's people.
	bytesPerWork = 16 << 10
	// readsPerSecond bounds the messages on streams. Each takes two reads, or more if it is long.
	readsPerSecond   = 16_000
	partnerCallsOpen = 2048
	mostCallBytes    = 64 << 10
	// Beyond this rate a refusal is held back, or a caller who tries again at once would take a core.
	refusalsPerSecond, refusalDelay = 100, time.Second
)

// What one connection of a partner may have under way. This shares the partner's budget among its
// connections, so that one faulty machine cannot stop the others of its area.
const (
	connectionCallsAtOnce = 8
	connectionCallsOpen   = 64
	connectionStreamsOpen = 4 // of each kind, of which one is served
)

var errCompressed = machine.InputErrorf("a request to another party must not be compressed")

// budget is what is left to one partner's nodes, or to its people.
type budget struct {
	work, reads, refusals *rate.Limiter
	callWork              int
	messages              *semaphore.Weighted
	open                  atomic.Int64
}

// partnerConnection is in the context of each call that a partner makes.
type partnerConnection struct {
	*budget
	calls *Lane
	// streams has a lane for each procedure that is a stream.
	streams map[string]*Lane
}

type partnerKey struct{}

func partnerOf(ctx context.Context) *partnerConnection {
	partner, _ := ctx.Value(partnerKey{}).(*partnerConnection)
	return partner
}

// markPartners returns a server's ConnContext.
func markPartners(self identity.Identity) func(context.Context, net.Conn) context.Context {
	type owner struct {
		area  string
		nodes bool
	}
	var budgets sync.Map
	return func(ctx context.Context, conn net.Conn) context.Context {
		caller := identity.OfConnection(conn)
		if caller.Area == self.Area {
			return ctx
		}
		shared, _ := budgets.LoadOrStore(owner{caller.Area, caller.IsNode()}, newBudget(caller))
		if !caller.IsNode() { // A gateway that catches up must not lose its turn in a run for that.
			ctx = store.WithMeter(ctx, shared.(*budget).chargeBytes)
		}
		return context.WithValue(ctx, partnerKey{}, shared.(*budget).newConnection())
	}
}

// chargeBytes does not wait, since they have been loaded already. The partner's next calls do.
func (b *budget) chargeBytes(bytes int) {
	for work := bytes / bytesPerWork; work > 0; work -= workPerSecond {
		b.work.ReserveN(time.Now(), min(work, workPerSecond))
	}
}

func (b *budget) newConnection() *partnerConnection {
	c := &partnerConnection{b, NewLane(connectionCallsAtOnce, callsPerSecond, connectionCallsOpen), map[string]*Lane{}}
	border := pb.File_tieline_v1_border_proto.Services().ByName("BorderService")
	for i := range border.Methods().Len() {
		if method := border.Methods().Get(i); method.IsStreamingClient() {
			c.streams[fmt.Sprintf("/%s/%s", border.FullName(), method.Name())] = NewLane(1, callsPerSecond, connectionStreamsOpen)
		}
	}
	return c
}

func newBudget(caller identity.Identity) *budget {
	b := &budget{
		work: rate.NewLimiter(workPerSecond, workPerSecond), reads: rate.NewLimiter(readsPerSecond, readsPerSecond),
		refusals: rate.NewLimiter(refusalsPerSecond, refusalsPerSecond), callWork: personCallWork,
		messages: semaphore.NewWeighted(partnerMessageBytes),
	}
	if caller.IsNode() {
		b.callWork = nodeCallWork
	}
	return b
}

// limitPartners holds each call of a partner to its budget, whatever it asks for.
func limitPartners(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		partner := partnerOf(r.Context())
		if partner == nil {
			next.ServeHTTP(w, r)
			return
		}
		arrived := time.Now()
		if err := partner.serve(w, r, next); err != nil {
			if !partner.refusals.Allow() {
				time.Sleep(refusalDelay) // It ignores the context, or a caller could skip the delay by cancelling.
			}
			if r.Context().Err() == nil { // A gateway hangs up on two replicas as soon as the third has answered.
				refuse(w, r, "partner", err, arrived)
			}
		}
	})
}

func (p *partnerConnection) serve(w http.ResponseWriter, r *http.Request, next http.Handler) error {
	defer p.open.Add(-1)
	if p.open.Add(1) > partnerCallsOpen {
		return ErrBusy
	}
	if isCompressed(r) {
		return errCompressed
	}
	if lane := p.streams[r.URL.Path]; lane != nil {
		r.Body = &reservingBody{ReadCloser: pacedBody{r.Body, r.Context(), p.reads}, ctx: r.Context(), room: p.messages}
		return serveInTurn(lane, p.callWork, w, r, next)
	}
	r.Body = http.MaxBytesReader(w, r.Body, mostCallBytes)
	// An answer that is never read would otherwise stay in memory. This fails only on a closed connection.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2*patience + maxWait))
	return serveInTurn(p.calls, p.callWork, w, r, next)
}

// isCompressed reports whether a request could be a thousand times larger than the bytes counted.
func isCompressed(r *http.Request) bool {
	for _, header := range []string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"} {
		if encoding := r.Header.Get(header); encoding != "" && encoding != "identity" {
			return true
		}
	}
	return false
}

// Charge waits until the caller's budget has room for more work. The replica's own party has no budget.
func Charge(ctx context.Context, records int) error {
	partner := partnerOf(ctx)
	// It goes in small steps, between which the partner's cheap calls get their turns.
	for ; partner != nil && records > 0; records -= partner.callWork {
		if partner.work.WaitN(ctx, min(records, partner.callWork)) != nil {
			return ErrBusy
		}
	}
	return nil
}

type pacedBody struct {
	io.ReadCloser
	ctx  context.Context
	pace *rate.Limiter
}

func (b pacedBody) Read(p []byte) (int, error) {
	if err := b.pace.Wait(b.ctx); err != nil {
		return 0, err
	}
	return b.ReadCloser.Read(p)
}
