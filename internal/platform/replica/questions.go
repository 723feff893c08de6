package replica

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// questionPath lets the layers above ask each member about what only that member can see.
const questionPath = "/tieline/question/"

// Answer has this replica answer a question of the other members. Nil means yes.
func (r *Replica) Answer(question string, answer func(url.Values) error) {
	r.answers.Store(question, answer)
}

func (r *Replica) serveQuestion(_ http.ResponseWriter, request *http.Request) error {
	answer, known := r.answers.Load(strings.TrimPrefix(request.URL.Path, questionPath))
	if !known {
		return errStarting
	}
	return answer.(func(url.Values) error)(request.URL.Query())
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
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	others, agreed, refusals := r.Others(), 0, []string(nil)
	for _, err := range r.peers.tellEach(ctx, others, questionPath+question+"?"+details.Encode()) {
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
