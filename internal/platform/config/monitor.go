package config

import (
	"cmp"
	"fmt"
	"strings"
)

// Monitor says where to serve probes and metrics.
// The gain was not measured. It is off because it opens a port with plain HTTP, and an area's metrics are private.
// Turn it on where a supervisor or Prometheus watches the replica from a trusted network. See
// journal/monitoring.md.
type Monitor struct {
	Listen    string `json:"listen"`
	TokenFile string `json:"token_file"`

	// Token is what TokenFile holds. Load sets it.
	Token string `json:"-"`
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
	text, err := readText(m.TokenFile)
	if err != nil {
		return fmt.Errorf("monitor.token_file: %w", err)
	}
	if m.Token = strings.TrimSpace(string(text)); m.Token == "" {
		return fmt.Errorf("monitor.token_file: %s is empty", m.TokenFile)
	}
	return nil
}
