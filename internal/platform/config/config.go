// Package config reads the file that describes one replica. docs/runbook.md
// explains each field.
package config

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tieline/internal/platform/identity"
)

// Node describes one replica of the coordinator or of an area's gateway.
type Node struct {
	Name    string        `json:"name"`
	Role    identity.Role `json:"role"`
	Area    string        `json:"area,omitempty"`
	DataDir string        `json:"data_dir"`
	Listen  Listen        `json:"listen"`
	TLS     TLS           `json:"tls"`
	Monitor *Monitor      `json:"monitor,omitempty"`
	Limits  Limits        `json:"limits,omitzero"`
	Store   Store         `json:"store,omitzero"`
	Page    *Page         `json:"page,omitempty"`
	Archive *Archive      `json:"archive,omitempty"`

	// Members and Coordinator, if given, stand in for the trust file's addresses, as behind a proxy.
	// The gain was not measured. They are off because they must be edited when a replica moves, whereas the trust file
	// follows it (journal/trust.md). Give them only if its addresses do not work from here. No journal entry covers
	// the two fields themselves, but docs/runbook.md does.
	Members     []identity.Member `json:"members,omitempty"`
	Coordinator []string          `json:"coordinator,omitempty"`

	// Credentials are what the files under TLS hold. Load sets them.
	Credentials *identity.Credentials `json:"-"`
	adopting    sync.Mutex
	lastRead    atomic.Pointer[keyPair]
	savingSeen  sync.Mutex
	savedSeen   []*x509.Certificate
}

// Listen holds the addresses that a replica binds.
type Listen struct {
	API  string `json:"api"`
	Peer string `json:"peer"`
}

// TLS names the files that say who the replica is and whom it trusts. They may change while it runs.
type TLS struct {
	Cert  string `json:"cert"`
	Key   string `json:"key"`
	Trust string `json:"trust"`
}

// Load reads and checks a node's file and the certificates that it names.
// Relative paths start from the file's folder. Errors name the file and field.
func Load(path string) (*Node, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	folder, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	node, err := parse(text, folder)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return node, nil
}

// readText reads a file that a person may have edited. Windows programs begin it with a mark of its encoding.
func readText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return text, err
}

func parse(text []byte, folder string) (*Node, error) {
	node := &Node{}
	decoder := json.NewDecoder(bytes.NewReader(text))
	if err := decoder.Decode(node); err != nil {
		if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
			return nil, fmt.Errorf("%s: must be a %s, not a %s", wrong.Field, wrong.Type.Kind(), wrong.Value)
		}
		return nil, err
	}
	if decoder.More() {
		return nil, errors.New("text follows the closing brace")
	}
	if err := checkKnown("", text, reflect.TypeFor[Node]()); err != nil {
		return nil, err
	}
	if err := node.check(); err != nil {
		return nil, err
	}
	node.resolvePaths(folder)
	return node, cmp.Or(node.loadCredentials(), node.Monitor.loadToken())
}

func (n *Node) resolvePaths(folder string) {
	resolve := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(folder, path)
	}
	for _, path := range []*string{&n.DataDir, &n.TLS.Cert, &n.TLS.Key, &n.TLS.Trust} {
		*path = resolve(*path)
	}
	if n.Page != nil && n.Page.Cert != "" {
		n.Page.Cert, n.Page.Key = resolve(n.Page.Cert), resolve(n.Page.Key)
	}
	if n.Archive.SharedDir() != "" {
		n.Archive.Dir = resolve(n.Archive.Dir)
	}
	if n.Monitor != nil {
		n.Monitor.TokenFile = resolve(n.Monitor.TokenFile)
	}
}
