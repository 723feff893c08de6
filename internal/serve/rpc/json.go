package rpc

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// WithJSON says how requests in JSON are read. People write those, and a misspelt field that was ignored
// could publish what was meant as a what-if. The binary form always ignores unknown fields.
func WithJSON(reading protojson.UnmarshalOptions) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(jsonCodec{"json", reading}), connect.WithCodec(jsonCodec{"json; charset=utf-8", reading}))
}

type jsonCodec struct {
	name    string
	reading protojson.UnmarshalOptions
}

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (c jsonCodec) Unmarshal(text []byte, into any) error {
	return c.reading.Unmarshal(text, into.(proto.Message))
}
