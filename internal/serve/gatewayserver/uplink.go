package gatewayserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/machine"
	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/probe"
	"tieline/internal/protocol/placement"
	"tieline/internal/serve/rpc"
)

const (
	redialPause, whatIfsRedialPause = 100 * time.Millisecond, time.Second
	// maxInstructionBytes holds after decompression. It is the coordinator's limit on a report.
	maxInstructionBytes = 16 << 20
	// longestSilence is eight missed agendas.
	longestSilence = 2 * time.Second
)

// coordinatorGroup is the coordinator's replicas as a gateway sees them. Its methods make the only
// calls that leave the area, and the gateway is their client: no error of its own can cross.
type coordinatorGroup struct {
	replicas []api.BorderServiceClient
	// Each of these has connections of its own.
	clients, probeClients, whatIfClients []*http.Client
	node                                 *config.Node
	credentials                          *identity.Credentials
	links                                *probe.Links[*pb.LeaderDistance]
	reception                            *reception
	log                                  *slog.Logger
	// mismatches has an error for each replica that turns this gateway away for its protocol.
	mismatches sync.Map
	// unconfirmedAt is when this replica, as the leader, last failed to catch up for want of a majority.
	unconfirmedAt atomic.Pointer[time.Time]
}

func dialCoordinator(node *config.Node, standing func(link string) placement.Standing, log *slog.Logger) *coordinatorGroup {
	group := &coordinatorGroup{node: node, credentials: node.Credentials, reception: newReception(receptionWait), log: log}
	group.links = probe.NewLinks[*pb.LeaderDistance](func(link string) placement.Standing {
		s := standing(link)
		index, _ := strconv.Atoi(link) // Every link is named by its index.
		s.Spare = placement.IsSpare(group.routes(), index)
		return s
	})
	if node.Credentials.Trust().Card("") == nil {
		log.Warn("the coordination service has not been admitted: see `tieline party admit`")
	}
	group.clients, group.probeClients = rpc.CoordinatorClients(node), rpc.CoordinatorClients(node)
	group.whatIfClients = rpc.CoordinatorClients(node)
	for _, client := range group.clients {
		group.replicas = append(group.replicas, newBorderClient(client, rpc.CoordinatorURL))
	}
	return group
}

func newBorderClient(client connect.HTTPClient, url string) api.BorderServiceClient {
	return api.NewBorderServiceClient(client, url,
		connect.WithReadMaxBytes(maxInstructionBytes), connect.WithCodec(rpc.BoundedCodec{KeepsUnknown: true}))
}

// inquire asks every replica at once. Each gives a linearizable answer or none, so the first will
// do, and a paused replica costs no time.
func (g *coordinatorGroup) inquire(ctx context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	decisions, errs := g.gather(ctx, inquiry, 1, func(*pb.Decisions) bool { return true })
	if decisions == nil {
		return nil, fmt.Errorf("no replica of the coordinator answers: %.2000v", errors.Join(errs...))
	}
	return decisions, nil
}

// poll is publish.Area's Poll.
func (g *coordinatorGroup) poll(ctx context.Context, inquiry *pb.Inquiry, agrees func(*pb.Decisions) bool) error {
	if decisions, errs := g.gather(ctx, inquiry, g.majority(), agrees); decisions == nil {
		return fmt.Errorf("no majority of the coordinator's replicas confirms it: %.2000v", errors.Join(errs...))
	}
	return nil
}

// majority follows the coordination service's card, since a restore may have left the group with fewer replicas.
func (g *coordinatorGroup) majority() int {
	return min(len(g.replicas), len(g.node.CoordinatorAPIs()))/2 + 1
}

// gather returns an answer as soon as so many replicas have given one that is wanted, or else why the others have not.
func (g *coordinatorGroup) gather(ctx context.Context, inquiry *pb.Inquiry, needed int, wanted func(*pb.Decisions) bool) (*pb.Decisions, []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, failures := make(chan *pb.Decisions, len(g.replicas)), make(chan error, len(g.replicas))
	for _, replica := range g.replicas {
		go func() {
			if decisions, err := replica.Inquire(ctx, inquiry); err != nil {
				failures <- err
			} else {
				answers <- decisions
			}
		}()
	}
	var errs []error
	// Once too many have dissented or failed, a silent replica could no longer help, and would use up the caller's time.
	for spare := len(g.replicas) - needed; len(errs) <= spare; {
		select {
		case decisions := <-answers:
			if !wanted(decisions) {
				errs = append(errs, errors.New("a replica has other versions"))
			} else if needed--; needed == 0 {
				return decisions, nil
			}
		case err := <-failures:
			errs = append(errs, err)
		}
	}
	return nil, errs
}

// uplink is one leader's streams, one to each replica of the coordinator, and at times a last one that
// is relayed.
type uplink struct {
	*coordinatorGroup
	// outboxes has one for each stream on which an instruction has come, which only a leader's do.
	outboxes []atomic.Pointer[rpc.Outbox[pb.Report]]
	// whatIfOutboxes has the same for the streams that carry only what-ifs.
	whatIfOutboxes []atomic.Pointer[rpc.Outbox[pb.Report]]
	lastHeard      atomic.Pointer[time.Time]
	// refused gives the streams on which a replica has not accepted the gateway's certificate.
	refused chan int
}

func (g *coordinatorGroup) newUplink() *uplink {
	streams := len(g.replicas) + 1
	return &uplink{
		coordinatorGroup: g, refused: make(chan int, streams),
		outboxes: make([]atomic.Pointer[rpc.Outbox[pb.Report]], streams), whatIfOutboxes: make([]atomic.Pointer[rpc.Outbox[pb.Report]], streams),
	}
}

// send reaches every replica that believes it leads. Each ignores the reports for other epochs.
func (u *uplink) send(report *pb.Report) { u.post(report, false) }

func (u *uplink) post(report *pb.Report, forWhatIf bool) {
	for i := range u.outboxes {
		outbox := u.outboxes[i].Load()
		if forWhatIf {
			outbox = cmp.Or(u.whatIfOutboxes[i].Load(), outbox)
		}
		if outbox != nil {
			outbox.Post(report)
		}
	}
}

// heard reports whether a replica that believes it leads has spoken lately. A stream stays open for
// many seconds after its link has been cut.
func (u *uplink) heard() bool {
	last := u.lastHeard.Load()
	return last != nil && time.Since(*last) < longestSilence
}

// opener begins a stream: it is a client's Attend or Relay.
type opener func(context.Context) (*connect.BidiStreamForClientSimple[pb.Report, pb.Instruction], error)

// attend keeps the streams open until the context ends. It returns a function that waits for that.
func (u *uplink) attend(ctx context.Context, receive func(*pb.Instruction)) (wait func()) {
	var streams sync.WaitGroup
	for i, replica := range u.replicas {
		streams.Go(func() { u.keepOpen(ctx, i, replica.Attend, receive) })
	}
	streams.Go(func() { u.keepRouted(ctx, receive) })
	return streams.Wait
}

// keepRouted keeps a relayed stream open whenever package placement calls for one.
func (u *uplink) keepRouted(ctx context.Context, receive func(*pb.Instruction)) {
	var routing placement.Routing
	for ; ctx.Err() == nil; machine.AwaitBeat(ctx, machine.TickInterval) {
		relay, wanted := routing.Relay(time.Now(), u.routes())
		if !wanted {
			continue
		}
		u.log.Warn("the coordinator's leader is cut off or slow, so a follower relays", "replica", relay)
		relaying, stop := context.WithCancel(ctx)
		var stream sync.WaitGroup
		stream.Go(func() { u.keepOpen(relaying, len(u.replicas), u.replicas[relay].Relay, receive) })
		for next := relay; wanted && next == relay && ctx.Err() == nil; next, wanted = routing.Relay(time.Now(), u.routes()) {
			time.Sleep(machine.TickInterval)
		}
		stop()
		stream.Wait()
	}
}

// keepOpen dials the stream of one outbox again whenever it ends.
func (u *uplink) keepOpen(ctx context.Context, i int, open opener, receive func(*pb.Instruction)) {
	for lastCode := connect.Code(0); ctx.Err() == nil; time.Sleep(redialPause) {
		err := u.stream(ctx, i, open, receive)
		u.noteRefusal(i, err)
		if heard := u.outboxes[i].Swap(nil) != nil; heard || connect.CodeOf(err) != lastCode {
			u.log.Info("no stream to a replica of the coordinator", "replica", i, "error", fmt.Sprintf("%.2000v", err)) // The text is the coordinator's.
		}
		lastCode = connect.CodeOf(err)
	}
}

// stream has a second one beside it from the first what-if on, unless it is relayed. That keeps what-ifs out of the publishing runs' way.
func (u *uplink) stream(ctx context.Context, i int, open opener, receive func(*pb.Instruction)) error {
	ctx, cancel := context.WithCancel(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer cancel()
	openForWhatIfs := sync.OnceFunc(func() { beside.Go(func() { u.keepOpenForWhatIfs(ctx, i, receive) }) })
	return exchange(ctx, open, &u.outboxes[i], func(instruction *pb.Instruction) {
		u.lastHeard.Store(new(time.Now()))
		if instruction.GetOrder().GetBrief().GetWhatIf() && i < len(u.whatIfClients) {
			openForWhatIfs()
		}
		receive(instruction)
	})
}

// keepOpenForWhatIfs reports no failure, since the main stream carries everything meanwhile.
func (u *uplink) keepOpenForWhatIfs(ctx context.Context, i int, receive func(*pb.Instruction)) {
	open := func(ctx context.Context) (*connect.BidiStreamForClientSimple[pb.Report, pb.Instruction], error) {
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(rpc.WhatIfsHeader, "only")
		call.RequestHeader().Set("Connection", "close") // A party may have only so many.
		return newBorderClient(u.whatIfClients[i], rpc.CoordinatorURL).Attend(ctx)
	}
	for ok := true; ok; ok = machine.Sleep(ctx, whatIfsRedialPause) {
		_ = exchange(ctx, open, &u.whatIfOutboxes[i], receive)
		u.whatIfOutboxes[i].Store(nil)
	}
}

// exchange serves one stream until it ends. It gives out the stream's outbox once an instruction has come.
func exchange(ctx context.Context, open opener, heard *atomic.Pointer[rpc.Outbox[pb.Report]], receive func(*pb.Instruction)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wire, err := open(ctx)
	if err != nil {
		return err
	}
	outbox := rpc.NewOutbox[pb.Report]()
	go func() {
		_ = outbox.Drain(ctx, wire.Send) // Receive gets the cause.
		_ = wire.CloseRequest()
	}()
	defer wire.CloseResponse()
	defer cancel() // Or CloseResponse would wait for the end of the stream.
	for {
		instruction, err := wire.Receive()
		if err != nil {
			return err
		}
		heard.Store(&outbox)
		receive(instruction)
	}
}
