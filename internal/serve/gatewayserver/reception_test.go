package gatewayserver

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish/participant"
)

var errRefused, errReset = errors.New("remote error: tls: bad certificate"), errors.New("connection reset by peer")

func memberOf(t *testing.T, inquire func(context.Context, *pb.Inquiry) (*pb.Decisions, error)) participant.Area {
	area := participant.Area{Store: storetest.Memory{}, Inquire: inquire}
	if _, err := area.Store.Write(t.Context(), store.Change{Put: []store.Entry{{Key: "member"}}}); err != nil {
		t.Fatal(err)
	}
	return area
}

func TestAMemberThatHasJustStartedAnswersAloneUnlessTheCoordinatorRefusesIt(t *testing.T) {
	const pause = receptionWait / 10
	for name, c := range map[string]struct {
		probes  []error
		answers bool
		after   time.Duration
	}{
		"expelled":                {[]error{errReset, errRefused}, false, 2 * pause},
		"accepted, but no ledger": {[]error{nil}, true, receptionWait + ledgerWait},
		"cut off":                 {nil, true, receptionWait},
		"unreachable":             {[]error{errReset, errReset}, true, receptionWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			var ledgerAnswers atomic.Bool
			reception, area := newReception(receptionWait), memberOf(t, func(context.Context, *pb.Inquiry) (*pb.Decisions, error) {
				if ledgerAnswers.Load() {
					return &pb.Decisions{}, nil
				}
				return nil, errReset
			})
			area.MayBeExpelled = reception.mayBeExpelled(area)
			go reception.confirm(t.Context(), area)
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
			ledgerAnswers.Store(true)
			reception.note(nil)
			time.Sleep(receptionWait)
			ledgerAnswers.Store(false)
			if _, err := area.Latest(t.Context()); err != nil {
				t.Errorf("%s, and then confirmed: %v", name, err)
			}
		})
	}
}

func TestAMemberThatTheLedgerConfirmsDoesNotWaitAnyLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		area := memberOf(t, func(context.Context, *pb.Inquiry) (*pb.Decisions, error) { return &pb.Decisions{}, nil })
		reception, began := newReception(receptionWait), time.Now()
		reception.note(nil)
		go reception.confirm(t.Context(), area)
		if doubted := reception.mayBeExpelled(area)(t.Context()); doubted || time.Since(began) != 0 {
			t.Errorf("after %v, it may be expelled: %v", time.Since(began), doubted)
		}
	})
}

func TestAnAreaThatWasAdmittedAgainWhileSwitchedOffGivesNoOldVersion(t *testing.T) {
	for name, ledger := range map[string]*pb.Decisions{
		"after a version without it": {LatestVersion: 1, Versions: []*pb.Version{{Number: 1, Absent: true}}},
		"while the grid lacks it":    {Leaving: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var cutOff atomic.Bool
			reception, area := newReception(receptionWait), memberOf(t, func(context.Context, *pb.Inquiry) (*pb.Decisions, error) {
				if time.Sleep(receptionWait / 4); cutOff.Load() {
					return nil, errReset
				}
				return ledger, nil
			})
			area.MayBeExpelled = reception.mayBeExpelled(area)
			reception.note(nil)
			go reception.confirm(t.Context(), area)
			if latest, err := area.Latest(t.Context()); err != nil || latest != ledger.LatestVersion {
				t.Errorf("%s: it gave version %d (%v)", name, latest, err)
			}
			cutOff.Store(true)
			if latest, err := area.Latest(t.Context()); err == nil {
				t.Errorf("%s: it gave version %d alone", name, latest)
			}
		})
	}
}

func TestARefusalCountsOnlyIfNoMajorityAnswersForTheLedger(t *testing.T) {
	for name, c := range map[string]struct {
		ledger       *pb.Decisions
		answersAlone bool
	}{
		"one replica's clock is wrong":     {&pb.Decisions{}, true},
		"every replica refuses":            {nil, false},
		"one refuses, and the area is out": {&pb.Decisions{Leaving: true}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			area := memberOf(t, func(context.Context, *pb.Inquiry) (*pb.Decisions, error) { return nil, errReset })
			asking := area
			asking.Poll = func(_ context.Context, _ *pb.Inquiry, agrees func(*pb.Decisions) bool) error {
				if c.ledger == nil || !agrees(c.ledger) {
					return errRefused
				}
				return nil
			}
			uplink := new(coordinatorGroup).newUplink()
			go uplink.heedRefusals(t.Context(), asking)
			uplink.noteRefusal(0, errRefused)
			synctest.Wait()
			if _, err := area.Latest(t.Context()); (err == nil) != c.answersAlone {
				t.Errorf("%s, and then the link is cut: %v", name, err)
			}
		})
	}
}
