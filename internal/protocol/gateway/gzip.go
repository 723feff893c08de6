package gateway

import (
	"bytes"
	"compress/gzip"
	"io"
	"sync"
)

// Making gzip's tables afresh would cost more than compressing a small plan does.
var (
	readers = sync.Pool{New: func() any { return new(gzip.Reader) }}
	writers = sync.Pool{New: func() any {
		writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
		return writer
	}}
)

func compress(document []byte) []byte {
	var compressed bytes.Buffer
	writer := writers.Get().(*gzip.Writer)
	defer writers.Put(writer)
	writer.Reset(&compressed)
	_, _ = writer.Write(document) // A buffer takes everything.
	_ = writer.Close()
	return compressed.Bytes()
}

// compressTightly uses the next level only, because the higher ones take seconds for a large file.
func compressTightly(document []byte) []byte {
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed+1) // The level is valid.
	_, _ = writer.Write(document)
	_ = writer.Close()
	return compressed.Bytes()
}

// decompress returns nothing for a document that is absent.
func decompress(compressed []byte) ([]byte, error) {
	if len(compressed) == 0 {
		return nil, nil
	}
	reader := readers.Get().(*gzip.Reader)
	defer readers.Put(reader)
	if err := reader.Reset(bytes.NewReader(compressed)); err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
