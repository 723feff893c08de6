package replica

import (
	"context"
	"errors"
	"fmt"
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

// AskMajority returns nil once so many other members have said yes that they are a majority with this one.
func (r *Replica) AskMajority(ctx context.Context, question string, details url.Values) error {
	others := r.peers.others()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	answers := make(chan error, len(others))
	defer cancel()
	for _, member := range others {
		go func() {
			body, err := r.peers.post(ctx, member, fmt.Sprintf("%s%s?%s", questionPath, question, details.Encode()))
			if err == nil {
				_ = body.Close()
			}
			answers <- err
		}()
	}
	var refusals []string
	for needed := (len(others) + 1) / 2; needed > 0; {
		if err := <-answers; err == nil {
			needed--
		} else if refusals = append(refusals, err.Error()); len(refusals) > len(others)/2 {
			slices.Sort(refusals)
			return errors.New(strings.Join(refusals, "; "))
		}
	}
	return nil
}
