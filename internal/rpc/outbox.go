package rpc

import "context"

// outboxSize holds an order for every run that may be open, several times over.
const outboxSize = 1024

// Outbox queues messages for one stream, so that a state machine never waits for the network.
type Outbox[T any] chan *T

// NewOutbox returns an empty outbox.
func NewOutbox[T any]() Outbox[T] { return make(Outbox[T], outboxSize) }

// Post queues a message, or drops it if the peer has stopped reading. The protocol repeats it.
func (o Outbox[T]) Post(message *T) {
	select {
	case o <- message:
	default:
	}
}

// Drain sends messages until the context ends or sending fails.
func (o Outbox[T]) Drain(ctx context.Context, send func(*T) error) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case message := <-o:
			if err := send(message); err != nil {
				return err
			}
		}
	}
}
