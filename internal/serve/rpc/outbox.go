package rpc

import "context"

// outboxSize holds an order for every run that may be open, several times over.
const outboxSize = 1024

// Outbox queues messages for one stream, so that a state machine never waits for the network. It
// drops them if the peer has stopped reading. The protocol repeats them.
type Outbox[T any] struct{ first, behind chan *T }

// NewOutbox returns an empty outbox.
func NewOutbox[T any]() Outbox[T] {
	return Outbox[T]{make(chan *T, outboxSize), make(chan *T, outboxSize)}
}

// Post queues a message.
func (o Outbox[T]) Post(message *T) { offer(o.first, message) }

// PostBehind queues a message that every one given to Post may overtake.
func (o Outbox[T]) PostBehind(message *T) { offer(o.behind, message) }

func offer[T any](queue chan<- *T, message *T) {
	select {
	case queue <- message:
	default:
	}
}

// Drain sends messages until the context ends or sending fails.
func (o Outbox[T]) Drain(ctx context.Context, send func(*T) error) error {
	for ctx.Err() == nil {
		behind := o.behind
		if len(o.first) > 0 {
			behind = nil
		}
		var message *T
		select {
		case <-ctx.Done():
			continue
		case message = <-o.first:
		case message = <-behind:
		}
		if err := send(message); err != nil {
			return err
		}
	}
	return ctx.Err()
}
