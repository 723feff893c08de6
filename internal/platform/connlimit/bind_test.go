package connlimit

import (
	"syscall"
	"testing"
)

// A child has a copy of every socket from its fork until it runs its program. A duplicate stands for that copy here.
func TestAClosedPortIsFreeThoughAChildStillHasACopy(t *testing.T) {
	port, err := Bind("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	socket, err := port.(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var copied int
	if controlErr := socket.Control(func(file uintptr) { copied, err = syscall.Dup(int(file)) }); controlErr != nil || err != nil {
		t.Fatal(controlErr, err)
	}
	defer syscall.Close(copied)
	if err := port.Close(); err != nil {
		t.Fatal(err)
	}
	again, err := Bind(port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_ = again.Close()
}
