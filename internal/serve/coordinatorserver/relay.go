package coordinatorserver

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/machine"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/placement"
	"tieline/internal/serve/rpc"
)

// relayedFor is the header in which a follower tells its leader whose stream it relays.
const relayedFor = "Tieline-Relayed-For"

var errNoRelay = connect.NewError(connect.CodeUnavailable, errors.New("this replica follows no leader"))

// Locate tells a gateway's replica how far this one is from the leader, at each of its probes.
func (b *border) Locate(ctx context.Context, wire *connect.BidiStream[pb.LocateRequest, pb.LeaderDistance]) error {
	for {
		probe, err := wire.Receive()
		if err != nil {
			return err
		}
		b.gatewayReplicas.hear(identity.FromContext(ctx), probe)
		if err := wire.Send(b.leaderDistance(identity.FromContext(ctx).Area)); err != nil {
			return err
		}
	}
}

func (b *border) leaderDistance(area string) *pb.LeaderDistance {
	leader, distance := b.replica.LeaderName(), placement.Distance{}
	if leader != b.node.Name {
		distance = b.replica.Peer(leader).Distance
	}
	trust := b.node.Credentials.Trust()
	return &pb.LeaderDistance{
		Leads: leader == b.node.Name, UsualMs: uint32(distance.Usual.Milliseconds()), WorstMs: uint32(distance.Worst.Milliseconds()),
		CardSerial: trust.PublicCard.Serial(), AreaCardSerial: trust.SerialOf(area), FilesUnconfirmed: b.filesUnconfirmed.Load(),
		CardDigest: trust.PublicCard.Digest(), AreaCardDigest: trust.DigestOf(area),
	}
}

// Relay takes a gateway's stream at a follower, and the follower's at the leader. So a stream is
// relayed once at most. Only a replica of the coordinator is believed about whom it speaks for.
func (b *border) Relay(ctx context.Context, wire *connect.BidiStream[pb.Report, pb.Instruction]) error {
	if err := requireBinary(wire); err != nil {
		return err
	}
	caller := identity.FromContext(ctx)
	if caller.Is(identity.Gateway) {
		return b.forward(ctx, caller, wire)
	}
	gateway, err := identity.Parse(wire.RequestHeader().Get(relayedFor))
	if err != nil || !gateway.Is(identity.Gateway) || !slices.Contains(b.node.Credentials.Areas(), gateway.Area) {
		return connect.NewError(connect.CodeInvalidArgument, errors.New(relayedFor+": must name a gateway of an admitted area"))
	}
	return b.serve(ctx, gateway, caller.Name, wire)
}

// forward copies a gateway's stream to and from the leader, for as long as that replica leads.
func (b *border) forward(ctx context.Context, gateway identity.Identity, wire *connect.BidiStream[pb.Report, pb.Instruction]) error {
	leader := b.replica.LeaderName()
	i := slices.IndexFunc(b.node.Group(), func(m identity.Member) bool { return m.Name == leader })
	if i < 0 || i >= len(b.peers) || leader == b.node.Name {
		return errNoRelay
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	go func() {
		defer end()
		for ctx.Err() == nil && b.replica.LeaderName() == leader {
			time.Sleep(machine.TickInterval)
		}
	}()
	calling, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(relayedFor, gateway.String())
	onward, err := api.NewBorderServiceClient(b.peers[i], rpc.CoordinatorURL).Relay(calling)
	if err != nil {
		return errNoRelay
	}
	go func() {
		defer onward.CloseRequest()
		defer end()
		pass(wire.Receive, onward.Send)
	}()
	pass(onward.Receive, wire.Send)
	end() // Or CloseResponse would wait for the end of the stream.
	_ = onward.CloseResponse()
	return errNoRelay
}

// pass copies messages until either side fails. Whatever the cause, the gateway dials again.
func pass[Message any](receive func() (*Message, error), send func(*Message) error) {
	for {
		if message, err := receive(); err != nil || send(message) != nil {
			return
		}
	}
}
