// Package connlimit bounds the connections of a port, so that no caller can use up a replica's
// files, memory or processors, or keep the others out.
//
// A connection passes through three stages: waiting for its first complete message, the handshake, and open.
// Each stage has a fixed number of places. When one is full, whoever holds the most places there loses one.
// The listener never stops accepting, because then idle connections would keep everybody else waiting in the
// kernel's queue.
//
// The places follow F, the process's limit on open files, up to the number in brackets:
//
//	port     waiting       in a handshake  handshakes a second  open
//	api      F/8 (2,048)   F/16 (1,024)    1,000                by party: see docs/limits.md
//	peer     F/16 (1,024)  F/64 (256)      500                  F/16 (1,024)
//	page     F/16 (1,024)  F/32 (512)      500                  F/8 (2,000)
//	monitor  48            16              200                  32
//
// Until its handshake ends, a caller is known by its address, or by its IPv6 /64. The kernel holds a silent connection
// for its first 3 s, so SYN cookies must stay enabled. Package rpc limits the calls on an open connection.
package connlimit

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	handshakeTimeout = 10 * time.Second
	// acceptPause follows an error such as a lack of files, which may pass.
	acceptPause = 50 * time.Millisecond
)

// Port is the limits of one port.
type Port struct {
	// Name labels the port's metrics.
	Name string
	// Waiting and Handshaking are the places in the first two stages.
	Waiting, Handshaking int
	HandshakesPerSecond  int
	Handshake            Handshake
}

// Handshake finds out who is calling, and returns the connection that the server is to use. It
// calls takeTurn once the caller's first message has arrived, and before it does any costly work.
type Handshake func(conn net.Conn, takeTurn func() error) (net.Conn, Caller, error)

// Caller says whose places an open connection takes.
type Caller struct {
	Class Class
	// Name is the caller within its class. One that has none is known by its address.
	Name string
}

// Class is a set of callers who share their limits, such as the gateways of one area.
type Class struct {
	Name        string
	Connections int
	// BytesPerSecond bounds what is read from all of the class together, unless it is 0.
	BytesPerSecond int
}

// class is a Class and what it has in use.
type class struct {
	open  *pool
	bytes *Pace
}

type listener struct {
	net.Listener
	port                 Port
	waiting, handshaking *pool
	handshakes           *Pace
	classes              sync.Map // from Class to *class
	opened               chan net.Conn
	ctx                  context.Context
	stop                 context.CancelFunc
}

// Listen returns a listener that yields only the connections which have passed their handshake.
func Listen(plain net.Listener, port Port) net.Listener {
	l := &listener{
		Listener: plain, port: port, opened: make(chan net.Conn),
		waiting:     newPool(port.Waiting, dropOldest, dropped(port.Name, "waiting")),
		handshaking: newPool(port.Handshaking, dropOldest, dropped(port.Name, "handshaking")),
		handshakes:  NewPace(port.HandshakesPerSecond),
	}
	l.ctx, l.stop = context.WithCancel(context.Background())
	go l.acceptAll()
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case opened := <-l.opened:
		return opened, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close leaves the open connections to the server.
func (l *listener) Close() error {
	l.stop()
	return l.Listener.Close()
}

func (l *listener) acceptAll() {
	defer l.stop()
	for l.ctx.Err() == nil {
		plain, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		c := newConn(plain)
		c.moveTo(l.waiting, c.source)
		go l.open(c)
	}
}

func (l *listener) open(c *conn) {
	end := func() { _ = c.Close() }
	defer context.AfterFunc(l.ctx, end)()
	timeout := time.AfterFunc(handshakeTimeout, end)
	opened, caller, err := l.port.Handshake(c, func() error {
		err := l.handshakes.Wait(c.ctx, c.source, 1)
		if err == nil {
			c.moveTo(l.handshaking, c.source)
		}
		return err
	})
	if timeout.Stop(); err != nil {
		end()
		return
	}
	l.place(c, caller)
	select {
	case l.opened <- opened:
	case <-l.ctx.Done():
		_ = opened.Close()
	}
}

func (l *listener) place(c *conn, caller Caller) {
	// A caller with a name keeps the connections that it is using. Anonymous callers may share an address,
	// so there the oldest connection is dropped instead.
	name, drop := caller.Name, dropNewest
	if name == "" {
		name, drop = c.source, dropOldest
	}
	fresh := &class{open: newPool(caller.Class.Connections, drop, dropped(l.port.Name, "open"))}
	if caller.Class.BytesPerSecond > 0 {
		fresh.bytes = NewPace(caller.Class.BytesPerSecond)
	}
	stored, _ := l.classes.LoadOrStore(caller.Class, fresh)
	c.opened, c.name, c.bytes = true, name, stored.(*class).bytes
	c.moveTo(stored.(*class).open, name)
}
