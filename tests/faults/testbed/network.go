package testbed

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

// Network carries the traffic between nodes through TCP proxies, one for each listening port.
//
// A group's replicas all dial the same address for a peer, so a proxy learns who is calling from
// the kernel, by finding the process that holds the other end.
type Network struct {
	holderOf func(inode uint32) *Node
	ctx      context.Context
	close    context.CancelFunc

	mu      sync.Mutex
	rules   []*Rule
	changed chan struct{}
}

// Rule impairs the bytes that go from some nodes to others, whichever end dialled.
type Rule struct {
	From, To []*Node
	// Cut holds the bytes back until the rule is lifted. They then arrive late, as TCP has it.
	Cut   bool
	Delay time.Duration
	// Loss is the share of packets that are lost. TCP sends one again after 200 ms, and waits twice
	// as long each further time. All that follows waits behind it.
	Loss float64
}

func newNetwork(holderOf func(inode uint32) *Node) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{holderOf: holderOf, ctx: ctx, close: cancel, changed: make(chan struct{})}
}

// Impose puts rules in force, on top of any others, until lift is called.
func (n *Network) Impose(rules ...*Rule) (lift func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rules = append(n.rules, rules...)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(r *Rule) bool { return slices.Contains(rules, r) })
		close(n.changed)
		n.changed = make(chan struct{})
	}
}

func (n *Network) link(from, to *Node) (cut bool, delay time.Duration, changed <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, rule := range n.rules {
		if slices.Contains(rule.From, from) && slices.Contains(rule.To, to) {
			cut, delay = cut || rule.Cut, delay+rule.Delay
			for timeout := 200 * time.Millisecond; rand.Float64() < rule.Loss; timeout *= 2 {
				delay += timeout
			}
		}
	}
	return cut, delay, n.changed
}

func (n *Network) awaitLink(from, to *Node) {
	for n.ctx.Err() == nil {
		cut, _, changed := n.link(from, to)
		if !cut {
			return
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
		}
	}
}

func (n *Network) proxy(callee *Node, listener net.Listener, private string) {
	context.AfterFunc(n.ctx, func() { listener.Close() })
	go func() {
		for n.ctx.Err() == nil {
			if in, err := listener.Accept(); err == nil {
				go n.relay(in, callee, private)
			}
		}
	}()
}

func (n *Network) relay(in net.Conn, callee *Node, private string) {
	defer in.Close()
	inode, err := farEnd(in)
	if err != nil {
		return
	}
	caller := n.holderOf(inode)
	n.awaitLink(caller, callee)
	// TCP never opens a connection whose caller gave up during a cut. A long cut leaves thousands of those.
	if _, err := farEnd(in); err != nil {
		return
	}
	out, err := net.Dial("tcp", private)
	if err != nil {
		return
	}
	go n.pump(in, out, caller, callee)
	n.pump(out, in, callee, caller)
}

// pump copies one direction of a connection. A hang-up travels like the bytes before it.
func (n *Network) pump(source, sink net.Conn, from, to *Node) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	inFlight := make(chan packet, 256)
	go func() {
		defer close(inFlight)
		buffer := make([]byte, 32<<10)
		for {
			size, err := source.Read(buffer)
			_, delay, _ := n.link(from, to)
			inFlight <- packet{slices.Clone(buffer[:size]), time.Now().Add(delay)}
			if err != nil {
				return
			}
		}
	}()
	for p := range inFlight {
		time.Sleep(time.Until(p.due))
		n.awaitLink(from, to)
		sink.Write(p.bytes) // If the sink is gone, the other direction ends the connection.
	}
	sink.Close()
}
