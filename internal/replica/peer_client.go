package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"tieline/internal/config"
	"tieline/internal/replica/disk"
	"tieline/internal/replica/rejoin"
)

// peerPatience is how long another member may stay silent in mid-call.
const peerPatience = 5 * time.Second

// peers calls the peer ports of a node's group.
type peers struct {
	group  disk.Group
	client *http.Client
}

func newPeers(node *config.Node) peers {
	dialer := net.Dialer{Timeout: electionTimeout}
	return peers{group: groupOf(node), client: &http.Client{Transport: &http.Transport{
		TLSClientConfig: node.Credentials.ClientTLS(node.Area),
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, network, address)
			return impatientConn{conn}, err
		},
	}}}
}

// impatientConn bounds each silence instead of the whole call, which for a
// large database is long.
type impatientConn struct{ net.Conn }

func (c impatientConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(peerPatience)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

func (p peers) all() []string {
	return slices.Sorted(maps.Keys(p.group.PeerURLs))
}

func (p peers) others() []string {
	return slices.DeleteFunc(p.all(), func(name string) bool { return name == p.group.Self })
}

// survey asks members for their reports, and stops at a leader's.
func (p peers) survey(ctx context.Context, members []string) rejoin.Survey {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan *rejoin.Report, len(members))
	for _, member := range members {
		go func() { replies <- p.report(ctx, member) }()
	}
	survey := rejoin.Survey{}
	for range members {
		if report := <-replies; report != nil {
			survey[report.Member] = *report
			if report.State == rejoin.Leading {
				break
			}
		}
	}
	return survey
}

// report returns nil for a member that gives none.
func (p peers) report(ctx context.Context, member string) *rejoin.Report {
	body, err := p.post(ctx, member, reportPath)
	if err != nil {
		return nil
	}
	defer body.Close()
	var report rejoin.Report
	if json.NewDecoder(body).Decode(&report) != nil || report.Member != member {
		return nil
	}
	return &report
}

func (p peers) post(ctx context.Context, member, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.group.PeerURLs[member]+path, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true // an idle connection would run out of patience in the next call
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s answered: %s", member, bytes.TrimSpace(reason))
	}
	return response.Body, nil
}
