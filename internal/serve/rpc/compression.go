package rpc

import (
	"connectrpc.com/connect"
	"github.com/klauspost/compress/gzip"
)

// CompressedOrders has the border's handlers compress what they send. Most of an order repeats itself. On a lossy line
// TCP's window shrinks to a few packets, and an order that overflows it costs another round trip: see
// journal/many-machines.md. The fastest level finds those repeats, and what is left are flows, which no level shortens.
func CompressedOrders() connect.HandlerOption {
	fastest := func() connect.Compressor {
		writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
		return writer
	}
	reader := func() connect.Decompressor { return new(gzip.Reader) }
	return connect.WithHandlerOptions(connect.WithCompression("gzip", reader, fastest), connect.WithCompressMinBytes(1<<10))
}
