package controlroom

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestManyPagesCauseFewReadsAndNoneIsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pages, polls = 300, 5
		b, start := newBatches(rate.NewLimiter(readsPerSecond, readBurst)), time.Now()
		var reads atomic.Int64
		readClock := func(w http.ResponseWriter) {
			reads.Add(1)
			fmt.Fprint(w, time.Now().UnixNano())
			time.Sleep(30 * time.Millisecond)
		}
		var open sync.WaitGroup
		for page := range pages {
			open.Go(func() {
				time.Sleep(time.Duration(page) * time.Second / pages)
				for range polls {
					asked := time.Now()
					a, err := b.ask(t.Context(), question{}, readClock)
					if err != nil {
						t.Error(err)
					} else if read, _ := strconv.ParseInt(a.String(), 10, 64); read < asked.UnixNano() {
						t.Errorf("page %d got an answer from before it asked", page)
					}
					time.Sleep(time.Second)
				}
			})
		}
		open.Wait()
		if most := readBurst + readsPerSecond*time.Since(start).Seconds(); float64(reads.Load()) > most {
			t.Errorf("%d reads, and the limit is %.0f", reads.Load(), most)
		}
	})
}

func TestOneOrganisationCannotFillTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := rate.NewLimiter(readsPerSecond, 1)
		turns.Allow()
		b, nothing := newBatches(turns), func(http.ResponseWriter) {}
		for i := range mostWaiting {
			go b.ask(t.Context(), question{area: "north", body: fmt.Sprint(i)}, nothing)
		}
		synctest.Wait()
		if _, err := b.ask(t.Context(), question{area: "north"}, nothing); !errors.Is(err, errBusy) {
			t.Errorf("north's next question got %v", err)
		}
		if _, err := b.ask(t.Context(), question{area: "south"}, nothing); err != nil {
			t.Errorf("south's first question got %v", err)
		}
	})
}

func TestAHandlerThatPanicsFailsOnlyItsOwnCall(t *testing.T) {
	b := newBatches(rate.NewLimiter(readsPerSecond, readBurst))
	a, err := b.ask(t.Context(), question{}, func(w http.ResponseWriter) {
		fmt.Fprint(w, "half an answer")
		panic("a defect")
	})
	if err != nil || a.status != http.StatusInternalServerError || a.Len() > 0 {
		t.Errorf("the answer is %+v: %v", a, err)
	}
}
