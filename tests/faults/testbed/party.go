package testbed

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"tieline/internal/platform/release"

	"tieline/tests/faults/record"
)

// Party is the folder of a group's authority.
func (l *Layout) Party(group string) string { return l.folderOf("credentials", group) }

// Archived counts the versions in a group's shared archive, or else in the fullest of its replicas' own.
func (l *Layout) Archived(group string) uint64 {
	files, _ := filepath.Glob(filepath.Join(l.folderOf("archive", group), "version", "*.gz"))
	count := len(files)
	for _, node := range l.Members(group) {
		own, _ := filepath.Glob(filepath.Join(node.DataDir, "archive", "*", "version", "*.gz"))
		count = max(count, len(own))
	}
	return uint64(count)
}

func (l *Layout) folderOf(kind, group string) string {
	if group == record.Coordinator {
		return filepath.Join(l.Dir, kind, "coordination")
	}
	return filepath.Join(l.Dir, kind, "areas", group)
}

// People lists the roles whose keys a party's folder holds. The first may do the most.
func People(group string) []string {
	if group == record.Coordinator {
		return []string{"dispatcher", "reader"}
	}
	return []string{"operator"}
}

// Enrol gives a holder a new certificate, in its folder.
func (l *Layout) Enrol(group, folder, role, name string) error {
	return Tieline("party", "enrol", l.Party(group), folder, "--role", role, "--name", name)
}

// SendCard has a party's partners admit its latest card.
func (l *Layout) SendCard(group string) error {
	var status struct{ Fingerprint string }
	// The exit status is 4 while a replica is down.
	output, _ := exec.Command("tieline", "party", "status", l.Party(group), "--json").Output()
	if err := json.Unmarshal(output, &status); err != nil {
		return fmt.Errorf("tieline party status: %w", err)
	}
	var errs []error
	for _, partner := range l.Groups() {
		if (partner == record.Coordinator) != (group == record.Coordinator) {
			errs = append(errs, Tieline("party", "admit", l.Party(partner),
				filepath.Join(l.Party(group), "card.json"), "--fingerprint", status.Fingerprint))
		}
	}
	return errors.Join(errs...)
}

// Holder is a client with the certificate that a folder has for a role.
func (l *Layout) Holder(group, folder, role string) *http.Client {
	return &http.Client{Transport: &renewing{
		stem: filepath.Join(folder, role), authority: filepath.Join(l.Party(group), "ca.pem"),
	}}
}

// renewing keeps its connections until its certificate or the authorities change.
type renewing struct {
	stem, authority string

	mu        sync.Mutex
	madeFrom  []byte
	transport *http.Transport
}

func (r *renewing) RoundTrip(request *http.Request) (*http.Response, error) {
	transport, err := r.current()
	if err != nil {
		return nil, err
	}
	return transport.RoundTrip(release.Stamped(request, request.URL.Host))
}

func (r *renewing) current() (*http.Transport, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	certificate, unread := os.ReadFile(r.stem + ".pem")
	authority, err := os.ReadFile(r.authority)
	files := append(certificate, authority...)
	if err = errors.Join(unread, err); err != nil || bytes.Equal(files, r.madeFrom) {
		return r.transport, err
	}
	pair, err := tls.LoadX509KeyPair(r.stem+".pem", r.stem+".key")
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	r.madeFrom, r.transport = files, &http.Transport{
		TLSClientConfig:   &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: roots},
		ForceAttemptHTTP2: true,
		// A machine that vanishes closes no connection.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 5 * time.Second},
	}
	return r.transport, nil
}
