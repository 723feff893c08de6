package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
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
	reports, failures := make(chan rejoin.Report, len(members)), make(chan error, len(members))
	for _, member := range members {
		go func() {
			if report, err := p.report(ctx, member, path); err != nil {
				failures <- err
			} else {
				reports <- report
			}
		}()
	}
	survey, failed := rejoin.Survey{}, []error(nil)
	for range members {
		select {
		case err := <-failures:
			failed = append(failed, err)
		case report := <-reports:
			if survey[report.Member] = report; enough != nil && enough(survey) {
				return survey, failed
			}
		}
	}
	return survey, failed
}

func (p peers) report(ctx context.Context, member, path string) (report rejoin.Report, err error) {
	body, err := p.post(ctx, member, path)
	if err != nil {
		return report, err
	}
	defer body.Close()
	if err = json.NewDecoder(body).Decode(&report); err == nil && report.Member != member {
		err = fmt.Errorf("%s answers at the address of %s", report.Member, member)
	}
	return report, err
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
