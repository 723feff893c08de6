// Package once makes a request take effect at most once, and never after a later change to the same thing,
// however its copies are delayed, repeated or reordered.
//
// A group numbers the changing requests that it has answered, including those that it rejected and those that
// found nothing to change. A ticket's mark is the number that the caller read before sending. So the answers
// after the mark show both whether a copy has been answered, and whether another request has overtaken it.
package once

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

const (
	// Kept bounds the record of answers, and so the age of a usable mark.
	Kept = 10_000

	countKey = "answer-count"
	// eraKey changes with every restore, after which the same numbers stand for other answers.
	eraKey = "answer-era"
)

func answerKey(number uint64) string { return fmt.Sprintf("answer/%012d", number) }

var (
	// errRaced has Do begin again, because something that it read has changed.
	errRaced = errors.New("another change was stored meanwhile")
	// errRepeated stops a copy of a stored change before it writes.
	errRepeated = errors.New("this change has been stored before")
	// errForgotten is no InputError, because an earlier copy may have taken effect.
	errForgotten = fmt.Errorf("ticket: more than %d changes have followed its mark, so this copy was not applied", Kept)
)

// NewEra is to be stored when a group has been restored. It voids every mark that was read before.
func NewEra() store.Entry { return store.Entry{Key: eraKey, Value: []byte(rand.Text())} }

// Mark reads the mark for a ticket. Read it before whatever the change is worked out from.
func Mark(ctx context.Context, s store.Store) (string, error) {
	era, count, err := position(ctx, s)
	return fmt.Sprintf("%d.%s", count, era), err
}

func position(ctx context.Context, s store.Store) (era string, count uint64, err error) {
	var stored []byte
	err = store.Read(ctx, s, store.Bytes(eraKey, &stored), store.Count(countKey, &count))
	return string(stored), count, err
}

// Request is one that changes something. Without a ticket it is applied whenever it arrives, but it still
// stops the earlier requests that have one.
type Request interface {
	proto.Message
	GetTicket() *pb.Ticket
}

// Do serves a request that changes the named things. A name that ends in a slash covers all that begin with it.
//
// `apply` must make its change in one call of Write, and may be called several times. It is called for a
// repeat too, so that it can finish what follows from the change, but Write then stops it. Do returns the
// number that `apply` gave to Answer when the request was first served.
func Do(ctx context.Context, s store.Store, request Request, things []string, apply func(context.Context) error) (uint64, error) {
	answer, err := do(ctx, s, request, things, apply)
	return answer.GetRevision(), err
}

// DoShowing is Do for a request whose response shows a state. It returns the one that `apply` gave to Show when the
// request was first served.
func DoShowing(ctx context.Context, s store.Store, request Request, things []string, apply func(context.Context) error) ([]byte, error) {
	answer, err := do(ctx, s, request, things, apply)
	return answer.GetState(), err
}

func do(ctx context.Context, s store.Store, request Request, things []string, apply func(context.Context) error) (*records.Answer, error) {
	digest, err := digestOf(request)
	if err != nil {
		return nil, err
	}
	for {
		a := &attempt{answer: &records.Answer{Request: digest, Things: things}}
		if err := a.lookBack(ctx, s, request.GetTicket()); err != nil {
			return nil, err
		}
		if err := a.serve(ctx, s, apply); !errors.Is(err, errRaced) {
			return a.answer, err
		}
	}
}

func digestOf(request Request) ([]byte, error) {
	if request.GetTicket() == nil {
		return nil, nil
	}
	if request.GetTicket().Id == "" {
		return nil, machine.InputErrorf("ticket.id: must not be empty")
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(proto.MessageName(request)), request)
	digest := sha256.Sum256(encoded)
	return digest[:], err
}

// attempt is one try at serving a request. It holds only while the group has given `count` answers.
type attempt struct {
	count  uint64
	answer *records.Answer
	// answered says that `answer` is stored.
	answered bool
	// overtaken is why the request may no longer change anything.
	overtaken error
}

type attemptKey struct{}

// lookBack goes through the answers since a ticket's mark.
func (a *attempt) lookBack(ctx context.Context, s store.Store, ticket *pb.Ticket) error {
	era, count, err := position(ctx, s)
	if a.count = count; err != nil || ticket == nil {
		return err
	}
	number, markEra, separated := strings.Cut(ticket.Mark, ".")
	mark, err := strconv.ParseUint(number, 10, 64)
	if err != nil || !separated {
		return machine.InputErrorf("ticket.mark: %.40q is not one that a read has returned", ticket.Mark)
	}
	since := make([]*records.Answer, min(count-min(mark, count), Kept))
	queries := make([]store.Query, len(since))
	for i := range since {
		queries[i] = store.One(answerKey(count-uint64(i)), &since[i])
	}
	if err := store.Read(ctx, s, queries...); err != nil {
		return err
	}
	things := a.answer.Things
	for _, earlier := range since {
		if bytes.Equal(earlier.GetRequest(), a.answer.Request) {
			a.answer, a.answered = earlier, true
			return nil
		}
		if thing, found := shared(things, earlier.GetThings()); found {
			// The other answer stops the requests that are older than it. A late copy must not stop the newer ones.
			a.answer.Things = slices.DeleteFunc(slices.Clone(a.answer.Things), func(ours string) bool {
				return slices.ContainsFunc(earlier.Things, func(theirs string) bool { return covers(theirs, ours) })
			})
			a.overtaken = machine.InputErrorf("%s: another request to change this has come in between, so nothing was changed. "+
				"Look at it again, and repeat your change if it is still wanted", strings.TrimSuffix(thing, "/"))
		}
	}
	switch {
	case count > mark && count-mark > Kept, slices.Contains(since, nil):
		return errForgotten
	case markEra != era || mark > count:
		return machine.InputErrorf("ticket: the group has been restored from a backup since this request was made, so nothing was changed")
	}
	return nil
}

func covers(a, b string) bool { return a == b || strings.HasSuffix(a, "/") && strings.HasPrefix(b, a) }

func shared(ours, theirs []string) (string, bool) {
	for _, thing := range ours {
		if slices.ContainsFunc(theirs, func(other string) bool { return covers(thing, other) || covers(other, thing) }) {
			return thing, true
		}
	}
	return "", false
}

func (a *attempt) serve(ctx context.Context, s store.Store, apply func(context.Context) error) error {
	if a.answer.Rejection != "" {
		return machine.InputErrorf("%s", a.answer.Rejection)
	}
	err := apply(context.WithValue(ctx, attemptKey{}, a))
	rejected := errors.As(err, &machine.InputError{})
	switch {
	case a.answered && (rejected || errors.Is(err, errRepeated)):
		return nil
	case a.answered, err != nil && !rejected, rejected && a.answer.Request == nil:
		return err
	case rejected: // A copy that comes later might otherwise find that the request has become valid.
		a.answer = &records.Answer{Request: a.answer.Request, Rejection: fmt.Sprintf("%.2000s", strings.ToValidUTF8(err.Error(), ""))}
	}
	if failed := a.store(ctx, s, store.Change{}); failed != nil {
		return failed
	}
	return err
}

func (a *attempt) store(ctx context.Context, s store.Store, change store.Change) error {
	number := a.count + 1
	change.If = append(slices.Clone(change.If), store.CounterAt(countKey, a.count))
	change.Put = append(slices.Clone(change.Put), store.Counter(countKey, number), store.Record(answerKey(number), a.answer))
	if number > Kept {
		change.Delete = append(slices.Clone(change.Delete), store.Key(answerKey(number-Kept)))
	}
	stored, err := s.Write(ctx, change)
	if a.answered = stored; err == nil && !stored {
		return errRaced
	}
	return err
}

// MayChange returns the error that Write would, for a request that prepares its change by other writes or must wait for it.
func MayChange(ctx context.Context) error {
	a, within := ctx.Value(attemptKey{}).(*attempt)
	switch {
	case !within:
		return nil
	case a.answered:
		return errRepeated
	}
	return a.overtaken
}

// Write is the store's own, except within Do. There it stores the request's answer with the change, and
// the caller must pass on its error.
func Write(ctx context.Context, s store.Store, change store.Change) (bool, error) {
	a, within := ctx.Value(attemptKey{}).(*attempt)
	if !within {
		return s.Write(ctx, change)
	} else if err := MayChange(ctx); err != nil {
		return false, err
	}
	err := a.store(ctx, s, change)
	return err == nil, err
}

// Answer notes, before Write, the revision that Do is to return for the request and for its repeats.
func Answer(ctx context.Context, revision uint64) {
	if a, within := ctx.Value(attemptKey{}).(*attempt); within && !a.answered {
		a.answer.Revision = revision
	}
}

// Show notes, before Write, the state that DoShowing is to return for the request and for its repeats.
func Show(ctx context.Context, state proto.Message) {
	if a, within := ctx.Value(attemptKey{}).(*attempt); within && !a.answered {
		a.answer.State = append([]byte{}, store.Record("", state).Value...) // An empty one is a state too.
	}
}

// Scenarios begins the name of each scenario that a study's folder has. A load ends by stopping them all, because it
// can delete only those that it sees, and an earlier load's request for another may still be on its way.
const Scenarios = "the study's scenarios/"

// Stop notes, before Write, a thing whose earlier requests may no longer change it, but do not stop this one.
func Stop(ctx context.Context, thing string) {
	if a, within := ctx.Value(attemptKey{}).(*attempt); within && !a.answered {
		a.answer.Things = append(slices.Clone(a.answer.Things), thing)
	}
}
