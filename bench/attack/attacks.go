package main

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/release"
)

const (
	anyURL = "https://coordinator"
	// failurePause keeps the attacker from spinning on errors that never reach the replica.
	failurePause = 10 * time.Millisecond
)

// attack prepares for one replica, and returns what each of its attackers does again and again.
type attack func(*cluster, replica) (try func(ctx context.Context, attacker int) error)

var attacks = map[string]attack{
	"inquire": inquire, "attend": attend, "logins": logins, "idle": silentAfter(""),
	"reports": reports, "reads": reads, "handshakes": handshakes, "stalled": silentAfter("\x16"),
}

// run returns the number of tries, once the context has ended.
func (a attack) run(ctx context.Context, c *cluster) int64 {
	var tries atomic.Int64
	var attackers sync.WaitGroup
	for _, r := range c.replicas {
		try := a(c, r)
		for attacker := range *count {
			attackers.Go(func() {
				for ctx.Err() == nil {
					if tries.Add(1); try(ctx, attacker) != nil {
						time.Sleep(failurePause)
					}
				}
			})
		}
	}
	attackers.Wait()
	return tries.Load()
}

// inquire asks for every version, and in half of its calls about as many runs as it may.
func inquire(c *cluster, r replica) func(context.Context, int) error {
	client := newClient(c.gateway, r, 0)
	border, runs := api.NewBorderServiceClient(client, anyURL), []string{"unknown"}
	room := api.NewCoordinatorServiceClient(newClient(c.operator, r, 0), anyURL)
	if listed, _ := room.ListRuns(context.Background(), &pb.ListRunsRequest{Limit: 1}); len(listed.GetRuns()) > 0 {
		runs[0] = listed.Runs[0].Id
	}
	inquiries := []*pb.Inquiry{{}, {Runs: slices.Repeat(runs, 1000)}}
	return func(ctx context.Context, attacker int) error {
		_, err := border.Inquire(ctx, inquiries[attacker%2])
		return err
	}
}

// attend holds streams open. Half have 900 kB of headers, and the others 6 kB.
func attend(c *cluster, r replica) func(context.Context, int) error {
	clients := []*http.Client{newClient(c.gateway, r, 900<<10), newClient(c.gateway, r, 6<<10)}
	return func(ctx context.Context, attacker int) error {
		return onStream(ctx, clients[attacker%2], func(stream attendance) (err error) {
			for err = stream.Send(&pb.Report{}); err == nil; {
				_, err = stream.Receive()
			}
			return err
		})
	}
}

// reports sends empty reports as fast as they are taken, on eight connections.
func reports(c *cluster, r replica) func(context.Context, int) error {
	var clients [8]*http.Client
	for i := range clients {
		clients[i] = newClient(c.gateway, r, 0)
	}
	return func(ctx context.Context, attacker int) error {
		return onStream(ctx, clients[attacker%len(clients)], func(stream attendance) (err error) {
			for err == nil {
				err = stream.Send(&pb.Report{})
			}
			return err
		})
	}
}

type attendance = *connect.BidiStreamForClientSimple[pb.Report, pb.Instruction]

func onStream(ctx context.Context, client *http.Client, use func(attendance) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := api.NewBorderServiceClient(client, anyURL).Attend(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _, _ = stream.CloseRequest(), stream.CloseResponse() })
	return use(stream)
}

// logins asks for logins. Half of its calls show a chain of about 200 kB.
func logins(c *cluster, r replica) func(context.Context, int) error {
	padded := c.operator
	padded.Certificate = slices.Repeat(padded.Certificate[:1], 200<<10/len(padded.Certificate[0]))
	clients := []*http.Client{newClient(padded, r, 0), newClient(c.operator, r, 0)}
	return func(ctx context.Context, attacker int) error {
		_, err := api.NewControlRoomServiceClient(clients[attacker%2], anyURL).CreateLogin(ctx, &pb.CreateLoginRequest{})
		return err
	}
}

// reads makes the dearest reads that an area's operator may.
func reads(c *cluster, r replica) func(context.Context, int) error {
	client := newClient(c.operator, r, 0)
	runs, room := api.NewCoordinatorServiceClient(client, anyURL), api.NewControlRoomServiceClient(client, anyURL)
	return func(ctx context.Context, attacker int) (err error) {
		if attacker%2 == 0 {
			_, err = runs.ListRuns(ctx, &pb.ListRunsRequest{Limit: 1000})
		} else {
			_, err = room.GetDetail(ctx, &pb.GetDetailRequest{})
		}
		return err
	}
}

// silentAfter says no more than the start of a hello, and connects again when it is dropped. Of every
// ten attackers, one goes to each of the peer, page and monitor ports, and the rest to the API's.
func silentAfter(start string) attack {
	return func(_ *cluster, r replica) func(context.Context, int) error {
		ports := append(slices.Repeat([]string{r.Listen.API}, 7), r.Listen.Peer, r.Page.Listen, r.Monitor.Listen)
		return func(ctx context.Context, attacker int) error {
			return onConnection(ctx, ports[attacker%len(ports)], func(conn net.Conn) {
				_, _ = io.WriteString(conn, start)
				_, _ = io.Copy(io.Discard, conn)
			})
		}
	}
}

// handshakes has the replica do its half of a handshake, and then shows no certificate.
func handshakes(_ *cluster, r replica) func(context.Context, int) error {
	return func(ctx context.Context, _ int) error {
		return onConnection(ctx, r.Listen.API, func(conn net.Conn) {
			_, _ = io.Copy(io.Discard, tls.Client(conn, &tls.Config{InsecureSkipVerify: true}))
		})
	}
}

func onConnection(ctx context.Context, address string, use func(net.Conn)) error {
	conn, err := dial(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	use(conn)
	return nil
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(*source)}}
	conn, err := dialer.DialContext(ctx, network, address)
	if err == nil {
		_ = conn.(*net.TCPConn).SetLinger(0) // or this machine would run out of ports
	}
	return conn, err
}

// newClient calls one replica, whatever the URL, and pads each call's headers.
func newClient(certificate tls.Certificate, r replica, paddingBytes int) *http.Client {
	return &http.Client{Transport: padder{r.Listen.API, strings.Repeat("x", paddingBytes), &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate}},
		DialContext:     dial, ForceAttemptHTTP2: true, IdleConnTimeout: time.Second,
	}}}
}

type padder struct {
	address, padding string
	*http.Transport
}

func (p padder) RoundTrip(request *http.Request) (*http.Response, error) {
	request = release.Stamped(request, p.address)
	request.Header.Set("Padding", p.padding)
	return p.Transport.RoundTrip(request)
}
