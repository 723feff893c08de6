package shelf

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"tieline/internal/protocol/publish/archive"
)

// A file is its value in gzip, whose checksum shows damage. The header has the key as its name, and the serial and the
// owner as its comment. Its extra field has the keys that go with it, and a checksum of the header, which gzip's does
// not cover. Files from before format 8 have no extra field.

// extraID names that field, as RFC 1952 asks.
const extraID = "TL"

// Making gzip's tables afresh would cost more than compressing a small file does.
var (
	readers = sync.Pool{New: func() any { return new(gzip.Reader) }}
	writers = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}
)

func encode(w io.Writer, key, owner string, value []byte, with []string) error {
	writer := writers.Get().(*gzip.Writer)
	defer writers.Put(writer)
	writer.Reset(w)
	writer.Name, writer.Comment = key, rand.Text()+" "+strconv.QuoteToASCII(owner)
	writer.Extra = extraOf(writer.Header, url.Values{"with": with}.Encode())
	_, err := writer.Write(value)
	return errors.Join(err, writer.Close())
}

func extraOf(header gzip.Header, listed string) []byte {
	sum := crc32.ChecksumIEEE([]byte(strings.Join([]string{header.Name, header.Comment, listed}, "\x00")))
	extra := binary.LittleEndian.AppendUint16([]byte(extraID), uint16(len(listed)+crc32.Size))
	return binary.LittleEndian.AppendUint32(append(extra, listed...), sum)
}

// decode leaves the value unread and unchecked unless it is wanted.
func decode(packed io.Reader, key string, wantsValue bool) (file archive.File, err error) {
	reader := readers.Get().(*gzip.Reader)
	defer readers.Put(reader)
	if err := reader.Reset(packed); err != nil {
		return archive.File{}, err
	}
	if reader.Name != key {
		return archive.File{}, fmt.Errorf("it holds %.100q", reader.Name)
	}
	if file.Unlisted = reader.Extra == nil; !file.Unlisted {
		const before = len(extraID) + 2
		listed := string(reader.Extra[min(before, len(reader.Extra)):max(min(before, len(reader.Extra)), len(reader.Extra)-crc32.Size)])
		if !bytes.Equal(reader.Extra, extraOf(reader.Header, listed)) {
			return archive.File{}, errors.New("its header fails its checksum")
		}
		keys, _ := url.ParseQuery(listed) // encode wrote it.
		file.With = keys["with"]
	}
	if reader.Comment != "" {
		_, err = fmt.Sscanf(reader.Comment, "%s %q", &file.Serial, &file.Owner)
	}
	if err == nil && wantsValue {
		file.Value, err = io.ReadAll(reader)
	}
	return file, err
}
