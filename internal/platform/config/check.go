package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"tieline/internal/platform/identity"
)

// check returns the first fault, prefixed with its field.
func (n *Node) check() error {
	return cmp.Or(
		required("name", n.Name),
		n.checkRole(),
		n.Limits.check(),
		required("data_dir", n.DataDir),
		address("listen.api", n.Listen.API),
		address("listen.peer", n.Listen.Peer),
		required("tls.cert", n.TLS.Cert),
		required("tls.key", n.TLS.Key),
		required("tls.trust", n.TLS.Trust),
		n.Monitor.check(),
		n.Page.check(),
		n.Store.check(),
	)
}

func (n *Node) checkRole() error {
	switch n.Role {
	case identity.Coordinator:
		if n.Area != "" {
			return errors.New("area: the coordinator belongs to none")
		}
		return nil
	case identity.Gateway:
		if n.Limits != (Limits{}) {
			return errors.New("limits: are the coordinator's, and would do nothing at a gateway")
		}
		if n.Coordinator != nil && len(n.Coordinator) == 0 {
			return errors.New("coordinator: a gateway needs the coordinator's addresses")
		}
		err := required("area", n.Area)
		for i, at := range n.Coordinator {
			err = cmp.Or(err, address(fmt.Sprintf("coordinator[%d]", i), at))
		}
		return err
	}
	return fmt.Errorf(`role: must be "coordinator" or "gateway", not %q`, n.Role)
}

func checkMembers(members []identity.Member, self string) error {
	if !slices.Contains([]int{1, 3, MostMembers}, len(members)) {
		return fmt.Errorf("members: a group has 1, 3 or 5, not %d", len(members))
	}
	names, peers := map[string]bool{}, map[string]bool{}
	for i, m := range members {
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
	if !names[self] {
		return fmt.Errorf("members: none is named %q, as this node is", self)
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
