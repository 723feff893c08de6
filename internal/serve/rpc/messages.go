package rpc

import (
	"context"
	"encoding/binary"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
)

// partnerMessageBytes is room for two of the largest messages. It bounds those of a partner's that are on their way in, on
// all of its streams together. Messages up to mostCallBytes are not counted, so a stalled large one cannot hold them up.
const partnerMessageBytes = 32 << 20

// reservingBody is a stream's body, which lets no large message be read until the partner's budget has room for all of it.
// In every protocol that we serve, a message follows a byte of flags and its length in four bytes.
type reservingBody struct {
	io.ReadCloser
	ctx  context.Context
	room *semaphore.Weighted

	header []byte
	// unread is what remains of the message whose header has been read.
	unread int64
	// release gives back the message's room, at the first call.
	release func()
}

const messageHeaderBytes = 5

func (b *reservingBody) Read(p []byte) (int, error) {
	if b.unread > 0 {
		n, err := b.ReadCloser.Read(p[:min(int64(len(p)), b.unread)])
		b.unread -= int64(n)
		return n, err
	}
	if b.release != nil { // The reader has finished with the last message.
		b.release()
		b.release = nil
	}
	n, err := b.ReadCloser.Read(p[:min(len(p), messageHeaderBytes-len(b.header))])
	if b.header = append(b.header, p[:n]...); len(b.header) == messageHeaderBytes {
		b.unread, b.header = int64(binary.BigEndian.Uint32(b.header[1:])), b.header[:0]
		if b.unread > mostCallBytes {
			if err := b.reserve(min(b.unread, partnerMessageBytes)); err != nil {
				return 0, err
			}
		}
	}
	return n, err
}

// reserve holds the room until the next message or the end of the call.
func (b *reservingBody) reserve(bytes int64) error {
	if err := b.room.Acquire(b.ctx, bytes); err != nil {
		return err
	}
	giveBack := sync.OnceFunc(func() { b.room.Release(bytes) })
	stop := context.AfterFunc(b.ctx, giveBack)
	b.release = func() {
		stop()
		giveBack()
	}
	return nil
}
