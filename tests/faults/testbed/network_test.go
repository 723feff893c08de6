package testbed

import (
	"net"
	"testing"
	"time"
)

// A partition that leaked would make every fault run pass for nothing.
func TestOneWayCutHoldsBytesBackUntilItIsLifted(t *testing.T) {
	caller, callee := &Node{}, &Node{}
	network := newNetwork(func(uint32) *Node { return caller })
	defer network.close()
	private := must(net.Listen("tcp", "127.0.0.1:0"))
	defer private.Close()
	public := must(net.Listen("tcp", "127.0.0.1:0"))
	network.proxy(callee, public, private.Addr().String())
	near := must(net.Dial("tcp", public.Addr().String()))
	defer near.Close()
	far := must(private.Accept())
	defer far.Close()
	arrives := func(conn net.Conn, within time.Duration) bool {
		conn.SetReadDeadline(time.Now().Add(within))
		_, err := conn.Read(make([]byte, 1))
		return err == nil
	}

	lift := network.Impose(&Rule{From: []*Node{caller}, To: []*Node{callee}, Cut: true})
	must(near.Write([]byte{1}))
	must(far.Write([]byte{2}))
	if !arrives(near, time.Minute) {
		t.Error("the open direction lost a byte")
	}
	if arrives(far, 200*time.Millisecond) {
		t.Error("a byte crossed the cut")
	}
	lift()
	if !arrives(far, time.Minute) {
		t.Error("the held byte never arrived")
	}
}

func TestOnlyACallerThatStillWaitsIsConnectedAfterACut(t *testing.T) {
	caller, callee, held := &Node{}, &Node{}, make(chan struct{})
	network := newNetwork(func(uint32) *Node { held <- struct{}{}; return caller })
	defer network.close()
	private := must(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)
	defer private.Close()
	public := must(net.Listen("tcp", "127.0.0.1:0"))
	network.proxy(callee, public, private.Addr().String())
	lift := network.Impose(&Rule{From: []*Node{caller}, To: []*Node{callee}, Cut: true})
	dial := func() net.Conn {
		defer func() { <-held }()
		return must(net.Dial("tcp", public.Addr().String()))
	}
	dial().Close()
	defer dial().Close()

	lift()
	must(private.Accept()).Close()
	private.SetDeadline(time.Now().Add(200 * time.Millisecond))
	if _, err := private.Accept(); err == nil {
		t.Error("both were connected")
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
