package coordinatorserver

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/migration"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/shelf"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/participant"
	"tieline/internal/protocol/publish/recovery"
	"tieline/internal/serve/controlroom"
	"tieline/internal/serve/presence"
	"tieline/internal/serve/rpc"
)

var errTermOver = connect.NewError(connect.CodeUnavailable, errors.New("this replica no longer leads"))

// whatIfsPerCall of their small notes cost about as much to read as one version.
const whatIfsPerCall = 100

// border serves the gateways, and connects their streams to the machine of each term.
type border struct {
	node       *config.Node
	replica    *replica.Replica
	ledger     ledger.Ledger
	keeper     *shelf.Keeper
	method     coordinator.Method
	limits     frontend.Limits
	log        *slog.Logger
	mismatches rpc.Mismatches
	// peers has a client for each replica of the group, in the order of its members.
	peers            []*http.Client
	gatewayReplicas  gatewayReplicas
	doubt            doubt
	filesUnconfirmed atomic.Bool
	// These serve the areas' own pages.
	news    *sharedRead[frontend.News]
	room    *controlroom.Service
	lookout *lookout

	mu      sync.Mutex
	current *session
	// began is closed, and replaced, when a term begins.
	began chan struct{}
}

// session is one term. The loop guards the machine, the streams and the contacts.
type session struct {
	ctx        context.Context
	loop       *machine.Loop
	machine    coordinator.Machine
	streams    map[string][]*stream
	whatIfs    map[string]*whatIfStream
	epoch      uint64
	contacts   map[string]contact
	turnedAway *rpc.Mismatches
	// recollections has the replies to settleDoubt.
	recollections recovery.Recollections
	// grid is the one in force, for the health report. It may be nil.
	grid *pb.Grid
	// questions has those about the grid that await verdicts, by their sequence.
	questions map[uint64]*gridQuestion
}

type stream struct {
	outbox rpc.Outbox[pb.Instruction]
	// relay is the follower that it comes through, if any.
	relay string
	end   context.CancelFunc
}

// lead serves one term.
func (b *border) lead(ctx context.Context, term *replica.Term) (err error) {
	ctx, resign := context.WithCancel(ctx)
	defer resign()
	if err := migration.Run(ctx, b.keeper.Behind(term), b.replica.Clocks().Now, b.log); err != nil {
		return err
	}
	s := &session{
		ctx: ctx, loop: machine.NewLoop(ctx), epoch: term.Epoch,
		streams: map[string][]*stream{}, whatIfs: map[string]*whatIfStream{}, contacts: map[string]contact{}, turnedAway: &b.mismatches,
		recollections: recovery.Recollections{}, questions: map[uint64]*gridQuestion{},
	}
	s.machine, err = coordinator.Start(ctx, coordinator.Term{
		Epoch: term.Epoch, Host: s.loop, Clock: b.replica.Clocks().Now, Ledger: ledger.Ledger{Store: b.keeper.Behind(term)},
		Method: b.method, Limits: b.limits, Send: s.send, Watch: s.loop.Watch, Briefly: machine.Briefly,
		Random: rand.Uint64, Secret: cryptorand.Text(),
		Log: b.log.With("epoch", term.Epoch), Decided: observeUnlessCancelled, Missed: missedSlots.Inc, Mismatch: s.mismatch,
		TrustedAreas: b.node.Credentials.Areas, RaiseEpoch: term.RaiseEpoch, Resign: resign, Unconfirmed: b.doubt.needsEveryArea,
	})
	if err != nil {
		return err
	}
	b.mu.Lock()
	close(b.began)
	b.current, b.began = s, make(chan struct{})
	b.mu.Unlock()

	go b.keeper.Keep(ctx, term)
	go s.followGrid(b.replica.Watch(ctx, coordinator.GridKey), frontend.Frontend{Ledger: ledger.Ledger{Store: term}})
	go s.watch(b.replica.Watch(ctx, ledger.OpenPrefix))
	go b.settleDoubt(s, ledger.Ledger{Store: b.keeper.Behind(term)})
	present := presence.Register{Host: s.loop, Store: term, Epoch: term.Epoch}
	err = s.loop.Run(func() {
		s.machine.Tick()
		if leader, reconciled := s.machine.(*coordinator.Leader); !reconciled || !leader.IsIdle() {
			term.Stir()
		}
		present.Update(s.attendingAreas())
	})
	if stuck := new(machine.Stuck); errors.As(err, &stuck) {
		b.recordStuck(stuck)
	}
	return cmp.Or(err, s.loop.Err())
}

// recordStuck does not depend on the term, which may be over. If it fails, the next leader gets stuck too and tries again.
func (b *border) recordStuck(stuck *machine.Stuck) {
	ctx, cancel := context.WithTimeout(context.Background(), machine.EffectTimeout)
	defer cancel()
	if run := stuck.Subject; run != "" {
		if err := (frontend.Frontend{Ledger: b.ledger, Clock: b.replica.Clocks().Now}).RefuseStuck(ctx, run); err != nil {
			b.log.Error("cannot refuse a run whose calculation does not end", "run", run, "error", err)
		}
	}
	for _, run := range stuck.Suspects {
		if err := b.ledger.Suspect(ctx, run); err != nil {
			b.log.Error("cannot mark a run under which the memory ran away", "run", run, "error", err)
		}
	}
}

func (s *session) watch(changed <-chan struct{}) {
	for {
		select {
		case <-changed:
			s.loop.Do(s.machine.Refresh)
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *session) send(area string, instruction *pb.Instruction) {
	isWhatIf := instruction.GetOrder().GetBrief().GetWhatIf()
	goesApart := isWhatIf && s.whatIfs[area] != nil
	if goesApart {
		s.whatIfs[area].post(instruction, time.Now())
	}
	for _, stream := range s.streams[area] {
		switch {
		case goesApart && stream.relay == "":
		case isWhatIf || instruction.GetAgenda() != nil: // A receipt for an agenda that overtook orders would have them sent again.
			stream.outbox.PostBehind(instruction)
		default:
			stream.outbox.Post(instruction)
		}
	}
}

// add is for a gateway that may be a new one, to which the earlier one's stream for what-ifs is of no use.
func (s *session) add(area string, added *stream) {
	if earlier := s.whatIfs[area]; earlier != nil && added.relay == "" {
		earlier.end()
		delete(s.whatIfs, area)
	}
	s.streams[area] = append(s.streams[area], added)
	s.machine.Attend(area)
}

func (s *session) remove(area string, removed *stream) {
	s.streams[area] = slices.DeleteFunc(s.streams[area], func(other *stream) bool { return other == removed })
	if len(s.streams[area]) == 0 {
		delete(s.streams, area)
	}
}

// ifLeading looks at the session as one of its events, unless this replica has none or its term is over.
func (b *border) ifLeading(look func(*session)) {
	b.mu.Lock()
	s := b.current
	b.mu.Unlock()
	if s != nil {
		s.loop.Do(func() { look(s) })
	}
}

// await returns the session once this replica leads, or nil if the context ends first.
func (b *border) await(ctx context.Context) *session {
	for {
		b.mu.Lock()
		s, began := b.current, b.began
		b.mu.Unlock()
		if s != nil && s.ctx.Err() == nil {
			return s
		}
		select {
		case <-began:
		case <-ctx.Done():
			return nil
		}
	}
}

// Attend holds a gateway's stream open until this replica leads, so that a failover costs no time
// for dialling, and then serves it for that term.
func (b *border) Attend(ctx context.Context, wire *connect.BidiStream[pb.Report, pb.Instruction]) error {
	if err := requireBinary(wire); err != nil {
		return err
	}
	return b.serve(ctx, identity.FromContext(ctx), "", wire)
}

func requireBinary(wire *connect.BidiStream[pb.Report, pb.Instruction]) error {
	if strings.Contains(wire.RequestHeader().Get("Content-Type"), "json") { // which would bypass rpc.BoundedCodec
		return connect.NewError(connect.CodeUnimplemented, errors.New("reports must be in binary"))
	}
	return nil
}

// serve connects a gateway's stream, which may come through a relay, to the machine of one term.
func (b *border) serve(ctx context.Context, caller identity.Identity, relay string, wire *connect.BidiStream[pb.Report, pb.Instruction]) error {
	area := caller.Area
	s := b.await(ctx)
	if s == nil {
		return errTermOver
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	defer context.AfterFunc(s.ctx, end)()
	attending := &stream{outbox: rpc.NewOutbox[pb.Instruction](), relay: relay, end: end}
	add, remove := s.add, s.remove
	if wire.RequestHeader().Get(rpc.WhatIfsHeader) != "" {
		add, remove = s.addForWhatIfs, s.removeForWhatIfs
	}
	s.loop.Do(func() { add(area, attending) })
	defer s.loop.Do(func() { remove(area, attending) })
	go func() {
		defer end()
		for ctx.Err() == nil {
			report, err := wire.Receive()
			if err != nil {
				return
			}
			s.loop.Do(func() {
				if !s.recollect(area, report) && !s.noteVerdict(area, report) {
					s.hear(caller, report)
					s.machine.Receive(area, report)
				}
			})
		}
	}()
	_ = attending.outbox.Drain(ctx, wire.Send) // Whatever the cause, the gateway dials again.
	return errTermOver
}

func (b *border) Inquire(ctx context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	if len(inquiry.Runs) > participant.MaxRunsPerInquiry {
		return nil, machine.InputErrorf("runs: at most %d", participant.MaxRunsPerInquiry)
	}
	if err := rpc.Charge(ctx, len(inquiry.Runs)); err != nil {
		return nil, err
	}
	decisions, err := frontend.Frontend{Ledger: b.ledger}.Inquire(ctx, identity.FromContext(ctx).Area, inquiry)
	if err == nil && inquiry.WantsEpoch {
		var claim replica.Claim
		claim, err = b.replica.LatestClaim(ctx)
		decisions.Epoch = claim.Epoch
	}
	if err == nil {
		b.askPeers(ctx, peerPatience)
		decisions.Unconfirmed = b.doubt.stands()
	}
	// These have been read already, so the caller must not escape the charge by hanging up.
	_ = rpc.Charge(context.WithoutCancel(ctx), len(decisions.GetVersions())+len(decisions.GetWhatIfs())/whatIfsPerCall)
	return decisions, err
}
