package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
)

// cluster is the coordinator's replicas, and the keys of the area that attacks them. That area
// takes part in the runs all the same, and one of its gateways has the very same certificate.
type cluster struct {
	replicas          []replica
	gateway, operator tls.Certificate
}

// listed is a node as cluster.json has it.
type listed struct {
	Role, Area string
	PID        int
	DataDir    string `json:"data_dir"`
}

type replica struct {
	listed `json:"-"`
	// These are from its node.json.
	Listen        struct{ API, Peer string }
	Page, Monitor struct{ Listen string }
}

func (r replica) file(name string) string { return filepath.Join(filepath.Dir(r.DataDir), name) }

func openCluster(dir string) (c *cluster, err error) {
	var all struct{ Nodes []listed }
	if err := readJSON(filepath.Join(dir, "cluster.json"), &all); err != nil {
		return nil, err
	}
	var rogue replica
	c = &cluster{}
	for _, entry := range all.Nodes {
		if node := (replica{listed: entry}); node.Role == "gateway" {
			rogue = node
		} else if node.Role == "coordinator" {
			err = errors.Join(err, readJSON(node.file("node.json"), &node))
			err = errors.Join(err, checkLoopback(node))
			c.replicas = append(c.replicas, node)
		}
	}
	party := filepath.Join(dir, "credentials", "areas", rogue.Area, "operator")
	var gatewayErr, operatorErr error
	c.gateway, gatewayErr = tls.LoadX509KeyPair(rogue.file("node.pem"), rogue.file("node.key"))
	c.operator, operatorErr = tls.LoadX509KeyPair(party+".pem", party+".key")
	return c, errors.Join(err, gatewayErr, operatorErr)
}

func checkLoopback(r replica) error {
	for _, address := range []string{r.Listen.API, r.Listen.Peer, r.Page.Listen, r.Monitor.Listen} {
		if parsed, _ := netip.ParseAddrPort(address); !parsed.Addr().IsLoopback() {
			return fmt.Errorf("%s: %q is not a loopback address", r.file("node.json"), address)
		}
	}
	return nil
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// epoch rises with each change of the coordinator's leader. It is 0 if no replica knows of one.
func (c *cluster) epoch() (epoch int64) {
	for _, r := range c.replicas {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		client := newClient(c.operator, r, 0)
		health, _ := api.NewControlRoomServiceClient(client, anyURL).GetHealth(ctx, &pb.GetHealthRequest{})
		cancel()
		client.CloseIdleConnections()
		epoch = max(epoch, int64(health.GetEpoch()))
	}
	return epoch
}

// usage is the most that any one replica has of each.
type usage struct{ residentMB, files, storeMB int64 }

func (u usage) max(other usage) usage {
	return usage{max(u.residentMB, other.residentMB), max(u.files, other.files), max(u.storeMB, other.storeMB)}
}

func (c *cluster) usage() (most usage) {
	for _, r := range c.replicas {
		var residentKB, storeBytes int64
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.PID))
		_, resident, _ := strings.Cut(string(status), "VmRSS:")
		_, _ = fmt.Sscan(resident, &residentKB) // A replica that has died has none.
		files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", r.PID))
		_ = filepath.Walk(r.DataDir, func(_ string, file fs.FileInfo, err error) error {
			if err == nil {
				storeBytes += file.Size()
			}
			return nil
		})
		most = most.max(usage{residentKB >> 10, int64(len(files)), storeBytes >> 20})
	}
	return most
}

func (c *cluster) peakUsage(ctx context.Context) (peak usage) {
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		peak = peak.max(c.usage())
	}
	return peak
}
