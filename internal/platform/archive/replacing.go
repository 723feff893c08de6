package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"tieline/internal/host/store"
)

// CheckReplacement fails if the backup at a path has a file of an archived version, and its replacement has that
// version without the file. Nothing else shows that a plan or a run has been deleted, since a version need not have one.
// What is in `copied`, the replacement's store, is not lost.
func CheckReplacement(ctx context.Context, path string, replacement io.ReaderAt, copied store.Store) error {
	earlier, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer earlier.Close()
	digests := map[string][sha256.Size]byte{}
	err = eachFileOf(replacement, func(file packed) error {
		digests[file.Key] = sha256.Sum256(file.Value)
		return nil
	})
	if err != nil || len(digests) == 0 {
		return err
	}
	var missing []string
	var sameVersion bool // A version's other files follow its own.
	// What cannot be read as a backup has nothing more to lose, and must not stand in the way of a sound one.
	_ = eachFileOf(earlier, func(file packed) error {
		if digest, kept := digests[file.Key]; strings.HasPrefix(file.Key, "version/") {
			sameVersion = digest == sha256.Sum256(file.Value)
		} else if sameVersion && !kept {
			missing = append(missing, file.Key)
		}
		return nil
	})
	for _, key := range missing {
		var stored []byte
		if err := store.Read(ctx, copied, store.Bytes(key, &stored)); err != nil {
			return err
		} else if stored == nil {
			return fmt.Errorf("%s was not replaced, since it has %s, which the archive has lost. Keep it under another name, and try again", path, key)
		}
	}
	return nil
}

func eachFileOf(backup io.ReaderAt, visit func(packed) error) error {
	_, archived, err := Split(backup)
	if err != nil {
		return err
	}
	return eachFile(archived, visit)
}
