package questions

import (
	"errors"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

const dispatch = pb.Topic_TOPIC_DISPATCH

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func about(version int) question { return question{topic: dispatch, version: uint64(version)} }

func taken(t *testing.T, d *desk, q question) {
	t.Helper()
	if _, err := d.ask(q, noon); err != nil {
		t.Fatal(err)
	}
	if got, _ := d.take(q.topic, "first", noon); got != q {
		t.Fatalf("the worker got %v, and not %v", got, q)
	}
}

func TestAQuestionIsAnsweredOnceForAllWhoAsk(t *testing.T) {
	var d desk
	taken(t, &d, about(1))
	if reply, _ := d.ask(about(1), noon); !reply.Working || d.needsWorker(noon) {
		t.Fatalf("a second reader got %v", reply)
	}
	d.answer(about(1), "first", "{}", "", noon)
	later := noon.Add(time.Hour)
	if reply, _ := d.ask(about(1), later); reply.Json != "{}" || d.needsWorker(later) {
		t.Fatalf("a later reader got %v", reply)
	}
}

func TestASilentWorkersQuestionGoesToAnother(t *testing.T) {
	var d desk
	taken(t, &d, about(1))
	d.answer(about(1), "first", "", "", noon.Add(lease))
	if d.needsWorker(noon.Add(2 * lease)) {
		t.Fatal("the lease was not renewed")
	}
	late := noon.Add(3 * lease)
	if _, found := d.take(dispatch, "second", late); !found || d.answer(about(1), "first", "", "", late) {
		t.Fatal("the question stayed with the silent worker")
	}
}

func TestWorkEndsWhenNobodyAsksAnyMore(t *testing.T) {
	var d desk
	taken(t, &d, about(1))
	if late := noon.Add(2 * wantedFor); d.answer(about(1), "first", "", "", late) || d.needsWorker(late) {
		t.Fatal("the question is still wanted")
	}
}

func TestAFailureIsShownAndLaterTriedAgain(t *testing.T) {
	var d desk
	taken(t, &d, about(1))
	d.answer(about(1), "first", "", "no memory", noon)
	if reply, _ := d.ask(about(1), noon); reply.Failure != "no memory" {
		t.Fatalf("got %v", reply)
	}
	later := noon.Add(2 * failureKept)
	if reply, _ := d.ask(about(1), later); reply.Failure != "" || !d.needsWorker(later) {
		t.Fatalf("got %v", reply)
	}
}

func TestMemoryIsBounded(t *testing.T) {
	for json, most := range map[string]int{"{}": mostAnswers, strings.Repeat(" ", mostAnswerBytes/2): 2} {
		var d desk
		for version := range 100 {
			taken(t, &d, about(version))
			d.answer(about(version), "first", json, "", noon)
		}
		if reply, _ := d.ask(about(99), noon); reply.Json != json || len(d.entries) != most {
			t.Errorf("%d answers are kept, and not the last %d", len(d.entries), most)
		}
		for version := range mostOpen {
			taken(t, &d, about(version))
		}
		if _, err := d.ask(about(100), noon); !errors.Is(err, errBusy) {
			t.Errorf("one question too many got %v", err)
		}
	}
}
