package disk

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Seal appends a checksum to a value. etcd checks its log but not its database,
// where a flipped bit would otherwise be served as the truth.
func Seal(key string, value []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(value), checksum(key, value))
}

// Unseal checks and removes what Seal added.
func Unseal(key string, sealed []byte) ([]byte, error) {
	n := len(sealed) - crc32.Size
	if n < 0 || checksum(key, sealed[:n]) != binary.BigEndian.Uint32(sealed[n:]) {
		return nil, fmt.Errorf("the value of %.100q fails its checksum", key)
	}
	return Contents(sealed), nil
}

// Contents removes what Seal added from a value that has been checked.
func Contents(sealed []byte) []byte { return slices.Clip(sealed[:len(sealed)-crc32.Size]) }

func checksum(key string, value []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(key), castagnoli), castagnoli, value)
}
