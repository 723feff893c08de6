package participant

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// One of the coordinator's replicas can prove that a version has committed, but not that none has. That takes a majority.

// Latest returns the latest version's number. No version commits without a member's prepared
// plan or standing vote, so a member that has neither can answer alone. Any other area has to ask.
func (a Area) Latest(ctx context.Context) (uint64, error) {
	s, alone, err := a.answersAlone(ctx)
	if err != nil || alone {
		return s.installed, err
	}
	decisions, err := a.catchUp(ctx, s)
	if err == nil && a.Poll != nil {
		if now, alone, err := a.answersAlone(ctx); err != nil || alone { // The reply may have proved its vote's outcome.
			return now.installed, err
		}
	}
	if err == nil {
		decisions, err = a.confirmPresent(ctx, decisions)
	}
	if err == nil && decisions.Unconfirmed {
		if now, alone, err := a.answersAlone(ctx); err != nil || alone { // The reply may have settled the area's own doubt.
			return now.installed, err
		}
		err = ErrUnconfirmed
	}
	if err != nil {
		return 0, fmt.Errorf("a version after %d may have been committed: %w", s.installed, err)
	}
	return decisions.LatestVersion, nil
}

func (a Area) answersAlone(ctx context.Context) (s position, alone bool, err error) {
	s, alone, err = a.KnowsItsFlows(ctx)
	alone = alone && s.nextVoid <= s.installed
	return s, alone && s.standing.GetLastVersion() <= s.installed, err
}

// KnowsItsFlows reports whether no later version can have changed the flows on the area's ties.
func (a Area) KnowsItsFlows(ctx context.Context) (s position, knows bool, err error) {
	// These come first, since they end only after the writes that the read must see.
	doubted := a.MayBeExpelled != nil && a.MayBeExpelled(ctx) || a.Doubt.Stands()
	s, err = a.position(ctx)
	return s, s.member && len(s.prepared) == 0 && !doubted, err
}

// confirmPresent follows a catchUp with one replica. It returns decisions from which no replica can have kept back a
// version or an open run, and these settle a doubt.
func (a Area) confirmPresent(ctx context.Context, decisions *pb.Decisions) (*pb.Decisions, error) {
	if a.Poll != nil {
		s, err := a.position(ctx)
		if err != nil {
			return nil, err
		}
		a.Inquire = a.inquireOfMajority
		if decisions, err = a.catchUp(ctx, s); err != nil {
			return nil, err
		}
	}
	a.Doubt.Note(decisions.OpenRuns)
	return decisions, nil
}

// inquireOfMajority returns the reply with the latest version, and in it every run that any reply has open.
func (a Area) inquireOfMajority(ctx context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	var replies []*pb.Decisions
	if err := a.Poll(ctx, inquiry, func(reply *pb.Decisions) bool { replies = append(replies, reply); return true }); err != nil {
		return nil, err
	}
	newest := replies[0]
	var open []string
	for _, reply := range replies {
		if open = append(open, reply.OpenRuns...); reply.LatestVersion > newest.LatestVersion {
			newest = reply
		}
	}
	newest = proto.CloneOf(newest)
	newest.Leaving = slices.ContainsFunc(replies, (*pb.Decisions).GetLeaving) // A majority must then say yes or no.
	newest.OpenRuns = slices.Compact(slices.Sorted(slices.Values(open)))
	return newest, nil
}
