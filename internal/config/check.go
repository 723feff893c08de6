package config

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"tieline/internal/identity"
)

// check returns the first fault, prefixed with its field.
func (n *Node) check() error {
	return cmp.Or(
		required("name", n.Name),
		n.checkRole(),
		required("data_dir", n.DataDir),
		address("listen.api", n.Listen.API),
		address("listen.peer", n.Listen.Peer),
		n.checkMembers(),
		required("tls.cert", n.TLS.Cert),
		required("tls.key", n.TLS.Key),
		required("tls.coordination_ca", n.TLS.CoordinationCA),
		n.Monitor.check(),
	)
}

func (m *Monitor) check() error {
	if m == nil {
		return nil
	}
	return cmp.Or(address("monitor.listen", m.Listen), required("monitor.token_file", m.TokenFile))
}

func (m *Monitor) loadToken() error {
	if m == nil {
		return nil
	}
	text, err := os.ReadFile(m.TokenFile)
	if err != nil {
		return fmt.Errorf("monitor.token_file: %w", err)
	}
	if m.Token = strings.TrimSpace(string(text)); m.Token == "" {
		return fmt.Errorf("monitor.token_file: %s is empty", m.TokenFile)
	}
	return nil
}

func (n *Node) checkRole() error {
	switch n.Role {
	case identity.Coordinator:
		if n.Area != "" {
			return errors.New("area: the coordinator belongs to none")
		}
		return nil
	case identity.Gateway:
		if len(n.Coordinator) == 0 {
			return errors.New("coordinator: a gateway needs the coordinator's addresses")
		}
		err := cmp.Or(required("area", n.Area), required("tls.area_cas."+n.Area, n.TLS.AreaCAs[n.Area]))
		for i, at := range n.Coordinator {
			err = cmp.Or(err, address(fmt.Sprintf("coordinator[%d]", i), at))
		}
		return err
	}
	return fmt.Errorf(`role: must be "coordinator" or "gateway", not %q`, n.Role)
}

func (n *Node) checkMembers() error {
	if !slices.Contains([]int{1, 3, 5}, len(n.Members)) {
		return fmt.Errorf("members: a group has 1, 3 or 5, not %d", len(n.Members))
	}
	names, peers := map[string]bool{}, map[string]bool{}
	for i, m := range n.Members {
		field := fmt.Sprintf("members[%d].", i)
		err := cmp.Or(required(field+"name", m.Name), address(field+"api", m.API), address(field+"peer", m.Peer))
		switch {
		case err != nil:
			return err
		case names[m.Name]:
			return fmt.Errorf("%sname: %q appears twice", field, m.Name)
		case peers[m.Peer]:
			return fmt.Errorf("%speer: %q appears twice", field, m.Peer)
		}
		names[m.Name], peers[m.Peer] = true, true
	}
	if !names[n.Name] {
		return fmt.Errorf("members: none is named %q, as this node is", n.Name)
	}
	return nil
}

func required(field, value string) error {
	if value == "" {
		return fmt.Errorf("%s: is required", field)
	}
	return nil
}

func address(field, value string) error {
	_, port, err := net.SplitHostPort(value)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s: must be host:port, not %q", field, value)
	}
	return nil
}

func (n *Node) loadCredentials() error {
	trust, err := n.TLS.loadTrust()
	if err != nil {
		return err
	}
	certificate, err := tls.LoadX509KeyPair(n.TLS.Cert, n.TLS.Key)
	if err != nil {
		return fmt.Errorf("tls.cert and tls.key: %w", err)
	}
	if n.Credentials, err = identity.NewCredentials(certificate, trust); err != nil {
		return fmt.Errorf("tls.cert: %w", err)
	}
	if want := (identity.Identity{Area: n.Area, Role: n.Role, Name: n.Name}); n.Credentials.Self != want {
		return fmt.Errorf("tls.cert: is for %s, but this node is %s", n.Credentials.Self, want)
	}
	host, _, _ := net.SplitHostPort(n.Self().Peer)
	if err := certificate.Leaf.VerifyHostname(host); err != nil {
		return fmt.Errorf("tls.cert: %w", err)
	}
	return nil
}

func (t TLS) loadTrust() (identity.Trust, error) {
	coordination, err := loadAuthority(t.CoordinationCA)
	if err != nil {
		return nil, fmt.Errorf("tls.coordination_ca: %w", err)
	}
	trust := identity.Trust{"": coordination}
	for area, path := range t.AreaCAs {
		if area == "" {
			return nil, errors.New("tls.area_cas: an area has no name")
		}
		if trust[area], err = loadAuthority(path); err != nil {
			return nil, fmt.Errorf("tls.area_cas.%s: %w", area, err)
		}
	}
	return trust, nil
}

func loadAuthority(path string) (*x509.CertPool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}
