// Package testbed runs a real cluster whose processes, links and disks can be injured. It knows
// Tieline only as an operator does: by its commands, its API and the files that `up` writes.
package testbed

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/tests/faults/record"
)

// Layout is a cluster's folder, with a client for each replica.
type Layout struct {
	Dir   string
	Nodes []*Node
	// Local says that the cluster is where `up` put it, which is where the command line looks.
	Local bool
}

// Node is an entry of cluster.json.
type Node struct {
	Name, Role, Area, Address, Config, Log string
	DataDir                                string `json:"data_dir"`
	// Host is the node's machine, in a cluster that has several.
	Host string

	// URL is where the harness calls a replica, and Page where a browser would.
	URL, Page string `json:"-"`
	// A replica has the clients that fit its role.
	ControlRoom api.ControlRoomServiceClient `json:"-"`
	Coordinator api.CoordinatorServiceClient `json:"-"`
	Gateway     api.GatewayServiceClient     `json:"-"`
}

// Open reads the cluster in dir, which may be running on other machines.
func Open(dir string) (*Layout, error) {
	l := &Layout{Dir: dir}
	if err := ReadJSON(filepath.Join(dir, "cluster.json"), l); err != nil {
		return nil, err
	}
	for _, node := range l.Nodes {
		if !filepath.IsAbs(node.Config) {
			node.Config, node.Log = filepath.Join(dir, node.Config), filepath.Join(dir, node.Log)
		}
	}
	for _, node := range l.Replicas() {
		var config struct{ Page struct{ URL string } }
		if err := ReadJSON(node.Config, &config); err != nil {
			return nil, err
		}
		node.Page = config.Page.URL
		l.connect(node, node.Address)
	}
	return l, nil
}

func (l *Layout) connect(node *Node, address string) {
	client := l.Holder(node.Group(), l.Party(node.Group()), People(node.Group())[0])
	if node.URL = "https://" + address; node.Area == "" {
		node.Coordinator = api.NewCoordinatorServiceClient(client, node.URL)
		node.ControlRoom = api.NewControlRoomServiceClient(client, node.URL)
	} else {
		node.Gateway = api.NewGatewayServiceClient(client, node.URL)
	}
}

// Group is the coordinator, or the node's area.
func (n *Node) Group() string {
	if n.Area == "" {
		return record.Coordinator
	}
	return n.Area
}

// IsWorker tells a worker from a replica.
func (n *Node) IsWorker() bool { return n.Role == "worker" }

// Where lists the nodes that pass the test.
func (l *Layout) Where(test func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(n *Node) bool { return !test(n) })
}

// Replicas lists all nodes but the workers.
func (l *Layout) Replicas() []*Node {
	return l.Where(func(n *Node) bool { return !n.IsWorker() })
}

// Members lists a group's replicas.
func (l *Layout) Members(group string) []*Node {
	return l.Where(func(n *Node) bool { return !n.IsWorker() && n.Group() == group })
}

// Groups lists the coordinator and then the areas.
func (l *Layout) Groups() []string {
	groups := []string{record.Coordinator}
	for _, node := range l.Nodes {
		if !slices.Contains(groups, node.Group()) {
			groups = append(groups, node.Group())
		}
	}
	return groups
}

// Leader asks a group's replicas who leads it. It is nil if none can say.
func (l *Layout) Leader(ctx context.Context, group string) *Node {
	members := l.Members(group)
	for _, member := range members {
		name := member.leader(ctx)
		if i := slices.IndexFunc(members, func(n *Node) bool { return n.Name == name }); i >= 0 {
			return members[i]
		}
	}
	return nil
}

// AwaitReady waits until every replica knows its leader.
func (l *Layout) AwaitReady(ctx context.Context) error {
	for _, node := range l.Replicas() {
		for !node.Ready(ctx) && ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return ctx.Err()
}

// Ready reports whether a replica has caught up, and knows its leader.
func (n *Node) Ready(ctx context.Context) bool { return n.leader(ctx) != "" }

func (n *Node) leader(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	status, _ := n.Status(ctx) // It is nil after an error, and then names nobody.
	return status.GetLeader()
}

// Status asks a replica of either kind.
func (n *Node) Status(ctx context.Context) (*pb.GetStatusResponse, error) {
	if n.Gateway != nil {
		return n.Gateway.GetStatus(ctx, &pb.GetStatusRequest{})
	}
	return n.Coordinator.GetStatus(ctx, &pb.GetStatusRequest{})
}

// Names lists the nodes' names.
func Names(nodes []*Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.Name
	}
	return names
}

// EditJSON changes the object in the file at path.
func EditJSON(path string, change func(map[string]any)) error {
	var object map[string]any
	if err := ReadJSON(path, &object); err != nil {
		return err
	}
	change(object)
	text, err := json.Marshal(object)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

// ReadJSON decodes the file at path.
func ReadJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
