package gatewayserver

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
)

func TestAMemberThatHasJustStartedAnswersAloneUnlessTheCoordinatorRefusesIt(t *testing.T) {
	refusal, reset := errors.New("remote error: tls: bad certificate"), errors.New("connection reset by peer")
	const pause = receptionWait / 10
	for name, c := range map[string]struct {
		probes  []error
		answers bool
		after   time.Duration
	}{
		"expelled":    {[]error{reset, refusal}, false, 2 * pause},
		"accepted":    {[]error{nil}, true, pause},
		"cut off":     {nil, true, receptionWait},
		"unreachable": {[]error{reset, reset}, true, receptionWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			reception := newReception(receptionWait)
			area := publish.Area{
				Store: storetest.Memory{}, MayBeExpelled: reception.mayBeExpelled,
				Inquire: func(context.Context, *pb.Inquiry) (*pb.Decisions, error) { return nil, reset },
			}
			if _, err := area.Store.Write(t.Context(), store.Change{Put: []store.Entry{{Key: "member"}}}); err != nil {
				t.Fatal(err)
			}
			go func() {
				for _, outcome := range c.probes {
					time.Sleep(pause)
					reception.note(outcome)
				}
			}()
			began := time.Now()
			if _, err := area.Latest(t.Context()); (err == nil) != c.answers || time.Since(began) != c.after {
				t.Errorf("%s: %v after %v", name, err, time.Since(began))
			}
			time.Sleep(receptionWait)
			reception.note(nil)
			if _, err := area.Latest(t.Context()); err != nil {
				t.Errorf("%s, and then accepted: %v", name, err)
			}
		})
	}
}
