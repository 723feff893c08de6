package connlimit

import (
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// network is a listener without sockets, and a server that reads and forgets all that it is sent.
type network struct {
	net.Listener
	arriving chan net.Conn
	served   chan struct{} // has one value for each connection that the server was given
}

func (n *network) Accept() (net.Conn, error) {
	if conn, open := <-n.arriving; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (n *network) Close() error { close(n.arriving); return nil }

// twoLines is a handshake in which a caller says hello, and then its class and its name.
func twoLines(conn net.Conn, takeTurn func() error) (net.Conn, Caller, error) {
	line := func() (text string, err error) {
		for letter := []byte{0}; err == nil && letter[0] != '\n'; text += string(letter) {
			_, err = conn.Read(letter)
		}
		return strings.TrimSpace(text), err
	}
	_, err := line()
	if err == nil {
		err = takeTurn()
	}
	if err != nil {
		return nil, Caller{}, err
	}
	said, err := line()
	class, name, _ := strings.Cut(said, "/")
	return conn, Caller{Class{Name: class, Connections: 3, BytesPerSecond: 64 << 10}, name}, err
}

func inBubble(t *testing.T, test func(*testing.T, *network)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{arriving: make(chan net.Conn), served: make(chan struct{}, 1000)}
		l := Listen(n, Port{Waiting: 20, Handshaking: 4, HandshakesPerSecond: 10, Handshake: twoLines})
		defer l.Close()
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				n.served <- struct{}{}
				go func() { _, _ = io.Copy(io.Discard, conn); conn.Close() }()
			}
		}()
		test(t, n)
	})
}

type client struct {
	net.Conn
	dropped atomic.Bool
}

type from struct {
	net.Conn
	host string
}

func (f from) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(f.host), 1))
}

// dial connects so many times from a host, and says the same on each connection.
func (n *network) dial(t *testing.T, times int, host, says string) (clients []*client) {
	for range times {
		near, far := net.Pipe()
		t.Cleanup(func() { near.Close() })
		c := &client{Conn: near}
		n.arriving <- from{far, host}
		go func() { _, _ = io.WriteString(near, says) }()
		go func() { _, _ = near.Read([]byte{0}); c.dropped.Store(true) }()
		synctest.Wait()
		clients = append(clients, c)
	}
	return clients
}

func alive(clients []*client) int {
	synctest.Wait()
	return len(slices.DeleteFunc(slices.Clone(clients), func(c *client) bool { return c.dropped.Load() }))
}

func TestIdleConnectionsKeepNobodyOutEvenAtTheirOwnAddress(t *testing.T) {
	for _, says := range []string{"", "hel"} {
		inBubble(t, func(t *testing.T, n *network) {
			midway := n.dial(t, 1, "10.0.0.1", "hello\n")
			idle := n.dial(t, 100, "10.0.0.1", says)
			n.dial(t, 1, "10.0.0.1", "hello\nnorth/a\n")
			if alive(idle) != 19 || alive(midway) != 1 || len(n.served) != 1 {
				t.Errorf("%d idle ones stayed, and %d midway. %d were served", alive(idle), alive(midway), len(n.served))
			}
			if time.Sleep(handshakeTimeout); alive(idle)+alive(midway) > 0 {
				t.Error("some outlasted the time for a handshake")
			}
		})
	}
}

func TestAFloodOfHandshakesIsPacedAndDelaysAnotherAddressByOne(t *testing.T) {
	inBubble(t, func(t *testing.T, n *network) {
		flood := n.dial(t, 50, "2001:db8::1", "hello\n")
		slow := n.dial(t, 1, "10.0.0.2", "hello\n")
		flood = append(flood, n.dial(t, 50, "2001:db8::2", "hello\n")...)
		if alive(flood) != 19+4 {
			t.Errorf("the flood has %d connections", alive(flood))
		}
		time.Sleep(200 * time.Millisecond)
		go io.WriteString(slow[0], "north/a\n")
		if synctest.Wait(); len(n.served) != 1 {
			t.Error("the other address had not had its turn")
		}
	})
}

func TestTheLargestHolderOfAFullClassLosesItsNewest(t *testing.T) {
	inBubble(t, func(t *testing.T, n *network) {
		greedy := n.dial(t, 5, "10.0.0.1", "hello\nnorth/a\n")
		others := slices.Concat(n.dial(t, 1, "10.0.0.1", "hello\nnorth/b\n"), n.dial(t, 3, "10.0.0.1", "hello\nsouth/a\n"))
		if alive(greedy) != 2 || alive(greedy[:2]) != 2 || alive(others) != 4 {
			t.Errorf("the greedy one has %d connections, and the others %d", alive(greedy), alive(others))
		}
		greedy[0].Close()
		if synctest.Wait(); alive(n.dial(t, 1, "10.0.0.1", "hello\nnorth/a\n")) != 1 {
			t.Error("a closed connection kept its place")
		}
	})
}

func TestStrangersMakeRoomForTheNewest(t *testing.T) {
	inBubble(t, func(t *testing.T, n *network) {
		elsewhere, crowd := n.dial(t, 1, "10.0.0.2", "hello\n\n"), n.dial(t, 5, "10.0.0.1", "hello\n\n")
		if alive(elsewhere) != 1 || alive(crowd) != 2 || alive(crowd[3:]) != 2 {
			t.Errorf("%d and %d connections stayed", alive(elsewhere), alive(crowd))
		}
	})
}

func TestBytesAreBoundedBeforeTheHandshakeAndPacedAfterIt(t *testing.T) {
	inBubble(t, func(t *testing.T, n *network) {
		if alive(n.dial(t, 1, "10.0.0.1", strings.Repeat("h", mostHandshakeBytes+1))) != 0 {
			t.Error("an endless hello was read")
		}
		began := time.Now()
		_, _ = n.dial(t, 1, "10.0.0.1", "hello\nnorth/a\n")[0].Write(make([]byte, 10*64<<10+1))
		if took := time.Since(began).Round(time.Second); took != 9*time.Second { // The first second's are a burst.
			t.Errorf("ten seconds' bytes took %v", took)
		}
		time.Sleep(time.Second) // for the server to pay for its last read
	})
}

func TestAPortIsNotToldOfACallerUntilItSpeaks(t *testing.T) {
	port, err := Bind("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	socket, _ := port.(syscall.Conn).SyscallConn()
	_ = socket.Control(func(file uintptr) {
		if seconds, _ := syscall.GetsockoptInt(int(file), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT); seconds < silenceSeconds {
			t.Errorf("the kernel keeps a silent caller for %d s", seconds)
		}
	})
}
