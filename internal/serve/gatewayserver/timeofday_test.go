package gatewayserver

import (
	"context"
	"iter"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/clock"
	"tieline/internal/host/store/storetest"
	"tieline/internal/platform/config"
	"tieline/internal/protocol/publish/participant"
)

func TestAChangeIsDatedByTheGroupsClocks(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			clocks := clock.Group{
				Size: 3, Own: func() time.Time { return time.Now().Add(wrong) },
				Ask: func(context.Context) iter.Seq[clock.Reply] {
					return slices.Values([]clock.Reply{{Time: time.Now()}, {Time: time.Now()}})
				},
			}
			s := &Service{node: &config.Node{Area: "north"}, area: participant.Area{Store: storetest.Memory{}}, leadership: &leadership{clock: clock.NewKeeper(clocks)}}
			ctx := audit.WithCaller(t.Context(), audit.Caller{Name: "operator", At: clocks.Own()})
			if _, err := s.LoadArea(ctx, &pb.LoadAreaRequest{Json: []byte(`{}`)}); err != nil {
				t.Fatal(err)
			}
			log, err := audit.List(ctx, s.area.Store, &pb.ListAuditRequest{})
			if err != nil || !log.Entries[0].At.AsTime().Equal(time.Now()) {
				t.Errorf("at %v, a replica that is %v ahead logs %v: %v", time.Now(), wrong, log, err)
			}
		})
	}
}
