package testbed

import (
	"encoding/binary"
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// farEnd is the inode of the socket at the other end of a loopback connection, from sock_diag(7).
//
// It asks for that one socket. Listing them all is slow on a busy machine, and misses those that
// are IPv6 sockets with IPv4 addresses, as the workers' are.
func farEnd(conn net.Conn) (inode uint32, err error) {
	far, near := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	var request struct { // struct inet_diag_req_v2, after its header
		Header                      unix.NlMsghdr
		Family, Protocol            uint8
		_                           uint16
		States                      uint32
		SourcePort, DestinationPort [2]byte
		Source, Destination         [16]byte
		Interface                   uint32
		Cookie                      int64
	}
	request.Header = unix.NlMsghdr{
		Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST,
	}
	request.Family, request.Protocol, request.Cookie = unix.AF_INET, unix.IPPROTO_TCP, -1
	binary.BigEndian.PutUint16(request.SourcePort[:], uint16(far.Port))
	binary.BigEndian.PutUint16(request.DestinationPort[:], uint16(near.Port))
	copy(request.Source[:], far.IP.To4())
	copy(request.Destination[:], near.IP.To4())
	message, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return 0, err
	}

	kernel, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(kernel)
	if _, err := unix.Write(kernel, message); err != nil {
		return 0, err
	}
	var reply struct { // struct inet_diag_msg, after its header
		Header unix.NlMsghdr
		_      [68]byte
		Inode  uint32
	}
	message = make([]byte, binary.Size(reply))
	if _, err := unix.Read(kernel, message); err != nil {
		return 0, err
	}
	if _, err := binary.Decode(message, binary.NativeEndian, &reply); err != nil {
		return 0, err
	}
	if reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY || reply.Inode == 0 {
		return 0, errors.New("the other end has been closed")
	}
	return reply.Inode, nil
}
