package gatewayserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish/participant"
)

// reasons has the texts behind a verdict, which stay in the area.
type reasons struct {
	objection string
	unfit     map[pb.UpcomingRun_Kind]string
}

// verdictOn is all that the area tells the coordinator of its readiness.
func (ls *leadership) verdictOn(ctx context.Context, area participant.Area, question *pb.GridQuestion) (*pb.GridVerdict, reasons, error) {
	objection, err := gateway.ObjectionOn(ctx, area, question, time.Now())
	if objection != nil {
		return &pb.GridVerdict{Decline: objection.Decline}, reasons{objection: objection.Text}, err
	}
	var revision uint64
	if err == nil {
		err = store.Read(ctx, area.Store, store.Count(areafiles.RevisionKey, &revision))
	}
	if err != nil {
		return nil, reasons{}, err
	}
	fitness := ls.questions.Fitness(ctx, revision, ls.plansByProgram(), question)
	if fitness == nil {
		return &pb.GridVerdict{Unchecked: true}, reasons{}, nil
	}
	verdict := &pb.GridVerdict{}
	for _, kind := range []pb.UpcomingRun_Kind{pb.UpcomingRun_KIND_UNSPECIFIED, pb.UpcomingRun_KIND_DAY_AHEAD, pb.UpcomingRun_KIND_INTRADAY} {
		if fitness.Unfit[kind] != "" {
			verdict.UnfitFor = append(verdict.UnfitFor, kind)
		}
	}
	// Without `share_market_flows`, such a tie would have been an objection.
	if slices.ContainsFunc(question.Ties, func(tie *pb.Tie) bool { return tie.Reactance != nil }) {
		verdict.NeedsOutside, verdict.SharesEquivalent = fitness.NeedsOutside, fitness.SharesEquivalent
	}
	return verdict, reasons{unfit: fitness.Unfit}, nil
}

// followRevisions has each revision of the area's file judged, until the context ends.
func (s *Service) followRevisions(ctx context.Context) {
	for changed := s.replica.Watch(ctx, areafiles.RevisionKey); ; {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
		var revision uint64
		if store.Read(ctx, s.replica, store.Count(areafiles.RevisionKey, &revision)) == nil {
			s.leadership.questions.Revised(revision, s.leadership.plansByProgram())
		}
	}
}

// explain puts a bulletin's obstacles in words, and takes out its question.
func (s *Service) explain(ctx context.Context, response *pb.GetBulletinResponse) (err error) {
	bulletin, own := response.Bulletin, reasons{}
	if question := bulletin.NextGrid; question != nil {
		_, own, err = s.leadership.verdictOn(ctx, s.area, question)
	}
	bulletin.NextGrid, response.Objection = nil, own.objection
	for _, obstacle := range bulletin.Obstacles {
		var reason string
		if obstacle.Area == s.area.Name && obstacle.Cause == pb.Obstacle_CAUSE_DECLINED {
			reason = own.objection
		} else if obstacle.Area == s.area.Name && obstacle.Cause == pb.Obstacle_CAUSE_UNFIT_FILE {
			reason = own.unfit[obstacle.Run.GetKind()]
		}
		response.Findings = append(response.Findings, &pb.Finding{Obstacle: obstacle, Reason: cmp.Or(reason, frontend.Reason(obstacle))})
	}
	return err
}
