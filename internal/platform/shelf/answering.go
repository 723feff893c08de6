package shelf

import (
	"context"
	"net/url"
	"slices"
	"sync"
)

// answering is the members of a group that have not left their last question unanswered.
type answering struct {
	Peers
	silent sync.Map
}

func (a *answering) Others() []string {
	return slices.DeleteFunc(slices.Clone(a.Peers.Others()), func(member string) bool {
		_, silent := a.silent.Load(member)
		return silent
	})
}

func (a *answering) Ask(ctx context.Context, member, question string, details url.Values) ([]byte, error) {
	a.silent.Store(member, true)
	answer, err := a.Peers.Ask(ctx, member, question, details)
	if err == nil {
		a.silent.Delete(member)
	}
	return answer, err
}
