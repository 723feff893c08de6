// Package gzipped compresses the files and plans that an area stores.
package gzipped

import (
	"bytes"
	standard "compress/gzip"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// Making gzip's tables afresh would cost more than compressing a small plan does.
var (
	readers = sync.Pool{New: func() any { return new(gzip.Reader) }}
	writers = sync.Pool{New: func() any {
		writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
		return writer
	}}
)

func CompressPlan(document []byte) []byte {
	var compressed bytes.Buffer
	writer := writers.Get().(*gzip.Writer)
	defer writers.Put(writer)
	writer.Reset(&compressed)
	_, _ = writer.Write(document) // A buffer takes everything.
	_ = writer.Close()
	return compressed.Bytes()
}

// Compress is for the operator's files. Their limits are stated in the standard library's compression.
func Compress(document []byte) []byte { return compressAt(gzip.BestSpeed, document) }

// CompressTightly uses the next level only, because the higher ones take seconds for a large file.
func CompressTightly(document []byte) []byte { return compressAt(gzip.BestSpeed+1, document) }

func compressAt(level int, document []byte) []byte {
	var compressed bytes.Buffer
	writer, _ := standard.NewWriterLevel(&compressed, level) // The level is valid.
	_, _ = writer.Write(document)
	_ = writer.Close()
	return compressed.Bytes()
}

// Decompress returns nothing for a document that is absent.
func Decompress(compressed []byte) ([]byte, error) {
	if len(compressed) == 0 {
		return nil, nil
	}
	reader := readers.Get().(*gzip.Reader)
	defer readers.Put(reader)
	if err := reader.Reset(bytes.NewReader(compressed)); err != nil {
		return nil, err
	}
	// The trailer states the size, which is believed only as far as JSON usually shrinks.
	size := min(int(binary.LittleEndian.Uint32(compressed[len(compressed)-4:])), 64*len(compressed))
	document := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	_, err := document.ReadFrom(reader)
	return document.Bytes(), err
}
