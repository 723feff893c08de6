package rpc

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/platform/identity"
)

const attend, inquire = api.BorderServiceAttendProcedure, api.BorderServiceInquireProcedure

var northGateway = identity.Identity{Area: "north", Role: identity.Gateway}

func (b *budget) connect(t *testing.T) context.Context {
	return context.WithValue(t.Context(), partnerKey{}, b.newConnection())
}

func post(ctx context.Context, path, body string, serve http.HandlerFunc, header ...string) int {
	request, response := httptest.NewRequestWithContext(ctx, "POST", path, strings.NewReader(body)), httptest.NewRecorder()
	if len(header) > 0 {
		request.Header.Set(header[0], header[1])
	}
	limitPartners(serve).ServeHTTP(response, request)
	return response.Code
}

func nothing(http.ResponseWriter, *http.Request) {}

func TestOneConnectionHasAFewCallsServedAndLeavesRoomForTheNext(t *testing.T) {
	for path, want := range map[string]int{inquire: connectionCallsAtOnce, attend: 1} {
		synctest.Test(t, func(t *testing.T) {
			north, begun, release := newBudget(northGateway), make(chan bool, 1000), make(chan bool)
			greedy := north.connect(t)
			for range 250 {
				go post(greedy, path, "", func(http.ResponseWriter, *http.Request) { begun <- true; <-release })
			}
			synctest.Wait()
			if len(begun) != want || post(north.connect(t), path, "", nothing) != http.StatusOK {
				t.Errorf("%s: %d calls began, or the other connection was refused", path, len(begun))
			}
			time.Sleep(patience + 2*refusalDelay)
			defer close(release)
			if north.open.Load() != int64(want) {
				t.Errorf("%s: %d calls were still held", path, north.open.Load())
			}
		})
	}
}

func TestAPartnersConnectionsShareOneBudget(t *testing.T) {
	for _, c := range []struct {
		role               identity.Role
		records, perSecond int
	}{{identity.Gateway, 0, 500}, {identity.Gateway, 996, 2}, {identity.Operator, 0, 100}} {
		synctest.Test(t, func(t *testing.T) {
			north, began := newBudget(identity.Identity{Area: "north", Role: c.role}), time.Now()
			for range 4 * c.perSecond {
				post(north.connect(t), inquire, "", func(_ http.ResponseWriter, r *http.Request) { _ = Charge(r.Context(), c.records) })
			}
			if took := time.Since(began).Round(100 * time.Millisecond); took != 3*time.Second { // The first second's are a burst.
				t.Errorf("%+v: four seconds' calls took %v", c, took)
			}
		})
	}
}

func TestAPartnersPeopleAreChargedForTheBytesThatTheirCallsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large := storetest.Memory{"large": {Key: "large", Value: make([]byte, 8<<20)}}
		north, began := newBudget(identity.Identity{Area: "north", Role: identity.Operator}), time.Now()
		for range 40 {
			post(store.WithMeter(north.connect(t), north.chargeBytes), inquire, "", func(_ http.ResponseWriter, r *http.Request) {
				_ = store.Read(r.Context(), large, store.Bytes("large", new([]byte)))
			})
		}
		if took := time.Since(began); took < 9*time.Second || took > 10*time.Second {
			t.Errorf("320 MiB took %v", took)
		}
	})
}

func TestACostlyCallDoesNotHoldUpACheapOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		north := newBudget(northGateway)
		go Charge(north.connect(t), 100*workPerSecond)
		synctest.Wait()
		began := time.Now()
		if post(north.connect(t), inquire, "", nothing); time.Since(began) > 10*time.Millisecond {
			t.Errorf("it waited for %v", time.Since(began))
		}
	})
}

func TestMessagesOnAStreamArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		post(newBudget(northGateway).connect(t), attend, strings.Repeat("x", 3*readsPerSecond), func(_ http.ResponseWriter, r *http.Request) {
			for err := error(nil); err == nil; {
				_, err = r.Body.Read([]byte{0})
			}
		})
		if took := time.Since(began).Round(100 * time.Millisecond); took != 2*time.Second {
			t.Errorf("three seconds' reads took %v", took)
		}
	})
}

func TestAPartnersUnfinishedMessagesShareOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		north, begun := newBudget(northGateway), make(chan uint32, 100)
		// send announces a message, and ends its call when it is told to.
		send := func(bytes uint32) (hangUp func()) {
			ctx, hangUp := context.WithCancel(north.connect(t))
			go post(ctx, attend, string(binary.BigEndian.AppendUint32([]byte{0}, bytes))+"x", func(_ http.ResponseWriter, r *http.Request) {
				if _, err := io.ReadFull(r.Body, make([]byte, 6)); err == nil {
					begun <- bytes
				}
				<-ctx.Done()
			})
			synctest.Wait()
			return hangUp
		}
		first := send(16 << 20)
		for range 31 {
			send(16 << 20)
		}
		if len(begun) != 2 {
			t.Errorf("%d large messages are being read", len(begun))
		}
		if send(mostCallBytes); len(begun) != 3 {
			t.Error("a small message waits")
		}
		first()
		if synctest.Wait(); len(begun) != 4 {
			t.Error("a call that has ended keeps its room")
		}
	})
}

func TestAStreamMayCarryAnyNumberOfLargeMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		message := string(binary.BigEndian.AppendUint32([]byte{0}, 4<<20)) + strings.Repeat("x", 4<<20)
		post(newBudget(northGateway).connect(t), attend, strings.Repeat(message, 10), func(_ http.ResponseWriter, r *http.Request) {
			if read, err := io.Copy(io.Discard, r.Body); err != nil || read != 10*int64(len(message)) {
				t.Errorf("%d bytes were read (%v)", read, err)
			}
		})
	})
}

func TestLargeAndCompressedRequestsAreRefusedAndRefusalsSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, began := newBudget(northGateway).connect(t), time.Now()
		post(ctx, inquire, strings.Repeat("x", mostCallBytes+1), func(_ http.ResponseWriter, r *http.Request) {
			if _, err := io.ReadAll(r.Body); err == nil {
				t.Error("a large request was read")
			}
		})
		for range refusalsPerSecond + 1 {
			if code := post(ctx, attend, "", nothing, "Grpc-Encoding", "gzip"); code != http.StatusBadRequest {
				t.Fatalf("a compressed request got status %d", code)
			}
		}
		if time.Since(began) != refusalDelay {
			t.Errorf("the refusals took %v", time.Since(began))
		}
	})
}

func TestAWorkersOpenCallsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, ended, release := identity.NewContext(t.Context(), identity.Identity{Role: identity.Worker}), make(chan int, 100), make(chan bool)
		held := throttle(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-release }))
		for range 100 {
			go func() { ended <- post(ctx, api.WorkerServiceTakeJobProcedure, "", held.ServeHTTP) }()
		}
		if synctest.Wait(); len(ended) != 100-workerCallsOpen {
			t.Errorf("%d calls were refused", len(ended))
		}
		close(release)
	})
}
