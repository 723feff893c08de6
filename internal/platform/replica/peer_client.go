package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/http"
	"slices"
	"time"

	"tieline/internal/platform/config"
	"tieline/internal/platform/release"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
)

// peerPatience is how long another member may stay silent in mid-call.
const peerPatience = 5 * time.Second

// peers calls the peer ports of a node's group.
type peers struct {
	group disk.Group
	route route
}

func newPeers(node *config.Node) peers {
	return peers{group: groupOf(node), route: newRoute(node, peerPatience)}
}

func (p peers) all() []string {
	return slices.Sorted(maps.Keys(p.group.PeerURLs))
}

func (p peers) others() []string {
	return slices.DeleteFunc(p.all(), func(name string) bool { return name == p.group.Self })
}

// survey asks members for their reports, and stops early if it is given a test
// of having enough. It also returns why the silent ones gave none.
func (p peers) survey(ctx context.Context, path string, members []string, enough func(rejoin.Survey) bool) (rejoin.Survey, []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	survey, failed := rejoin.Survey{}, []error(nil)
	for report, err := range callEach(members, func(member string) (rejoin.Report, error) { return p.report(ctx, member, path) }) {
		if err != nil {
			failed = append(failed, err)
		} else if survey[report.Member] = report; enough != nil && enough(survey) {
			break
		}
	}
	return survey, failed
}

// callEach calls the members all at once, and gives the outcomes as they come.
func callEach[T any](members []string, call func(member string) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		outcomes := make(chan func() bool, len(members))
		for _, member := range members {
			go func() {
				result, err := call(member)
				outcomes <- func() bool { return yield(result, err) }
			}()
		}
		for range members {
			if give := <-outcomes; !give() {
				return
			}
		}
	}
}

func (p peers) report(ctx context.Context, member, path string) (report rejoin.Report, err error) {
	if err = p.ask(ctx, member, path, &report); err == nil && report.Member != member {
		err = fmt.Errorf("%s answers at the address of %s", report.Member, member)
	}
	return report, err
}

// tellEach gives each member's name with the outcome of a call that has no answer.
func (p peers) tellEach(ctx context.Context, members []string, path string) iter.Seq2[string, error] {
	return callEach(members, func(member string) (string, error) { return member, p.ask(ctx, member, path, nil) })
}

// ask decodes a member's answer, unless that is nil.
func (p peers) ask(ctx context.Context, member, path string, answer any) error {
	body, err := p.post(ctx, member, path)
	if err != nil {
		return err
	}
	defer body.Close()
	text, err := io.ReadAll(body) // to its end, or the connection would not be used again
	if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

func (p peers) post(ctx context.Context, member, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.group.PeerURLs[member]+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := p.route.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("calling %s: %w", member, err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(response.Body)
		if err := release.Recognise(string(bytes.TrimSpace(reason))); err != nil {
			return nil, err
		}
		return nil, fmt.Errorf("%s answered: %s", member, bytes.TrimSpace(reason))
	}
	return response.Body, nil
}
