package connlimit

import (
	"cmp"
	"context"
	"net"
	"syscall"
)

// silenceSeconds is how long the kernel holds back a connection that has sent nothing, before the server
// sees it.
const silenceSeconds = 3

// Bind opens a TCP port whose callers speak first. A silent caller that connects again whenever it
// is dropped then costs one file in every few seconds, and not all the time of a processor.
func Bind(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var optionErr error
		err := socket.Control(func(file uintptr) {
			optionErr = syscall.SetsockoptInt(int(file), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, silenceSeconds)
		})
		return cmp.Or(err, optionErr)
	}}
	config.SetMultipathTCP(false) // Older kernels refuse the option on such a socket.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return boundPort{listener.(*net.TCPListener)}, nil
}

type boundPort struct{ *net.TCPListener }

// Close frees the port at once. Closing alone would not while a child, such as a disk's checker, has
// been forked and has yet to run its program, since that child has a copy of the socket.
func (p boundPort) Close() error {
	if socket, err := p.SyscallConn(); err == nil {
		_ = socket.Control(func(file uintptr) { _ = syscall.Shutdown(int(file), syscall.SHUT_RD) })
	}
	return p.TCPListener.Close()
}
