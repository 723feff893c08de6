package replica

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"tieline/internal/host/store"
)

// questionPath lets the layers above ask each member about what only that member can see.
const questionPath = "/tieline/question/"

// Answer has this replica answer a question of the other members. Nil means yes.
func (r *Replica) Answer(question string, answer func(url.Values) error) {
	r.Serve(question, func(details url.Values) ([]byte, error) { return nil, answer(details) })
}

// Serve is Answer for a question whose answer has content.
func (r *Replica) Serve(question string, answer func(url.Values) ([]byte, error)) {
	r.answers.Store(question, answer)
}

// Ask puts a question to one member.
func (r *Replica) Ask(ctx context.Context, member, question string, details url.Values) ([]byte, error) {
	return r.askedPeers.question(ctx, member, question, details)
}

func (p peers) question(ctx context.Context, member, question string, details url.Values) ([]byte, error) {
	body, err := p.post(ctx, member, questionPath+question+"?"+details.Encode())
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, 2*store.MaxChangeBytes))
}

func (r *Replica) serveQuestion(w http.ResponseWriter, request *http.Request) error {
	answer, known := r.answers.Load(strings.TrimPrefix(request.URL.Path, questionPath))
	if !known {
		return errStarting
	}
	content, err := answer.(func(url.Values) ([]byte, error))(request.URL.Query())
	if err == nil {
		_, err = w.Write(content)
	}
	return err
}

// AnySaysYes reports whether some other member does.
func (r *Replica) AnySaysYes(ctx context.Context, question string) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, err := range r.peers.tellEach(ctx, r.Others(), questionPath+question) {
		if err == nil {
			return true
		}
	}
	return false
}

// AskMajority returns nil once so many other members have said yes that they are a majority with this one.
func (r *Replica) AskMajority(ctx context.Context, question string, details url.Values) error {
	others, agreed, refusals := r.Others(), 0, []string(nil)
	for _, err := range callEach(others, func(member string) ([]byte, error) {
		// The slower member's answer is not needed, but cancelling the call would close its connection.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
		defer cancel()
		return r.Ask(ctx, member, question, details)
	}) {
		if err != nil {
			refusals = append(refusals, err.Error())
		} else if agreed++; 2*agreed >= len(others) {
			break
		}
		if len(refusals) > len(others)/2 {
			slices.Sort(refusals)
			return errors.New(strings.Join(refusals, "; "))
		}
	}
	return nil
}
