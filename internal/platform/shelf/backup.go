package shelf

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/durable"
	"tieline/internal/protocol/publish/archive"
)

// A backup is the store as one gzip stream. If versions have left the store, their files follow as a second one.

// packed is a file in a backup.
type packed struct {
	Key, Owner string
	Value      []byte
	With       []string
	// LostThrough is in the first, if the archive had given up versions. If no file is left, that one has no key.
	LostThrough uint64
}

func (p packed) onlyMark() bool { return p.Key == "" && p.LostThrough > 0 }

// Pack adds to a backup all that has left the store of which it is a copy.
func Pack(ctx context.Context, copied archive.Archive, backup io.Writer) error {
	var stream *gzip.Writer
	var files *gob.Encoder
	pack := func(key string, file archive.File) error {
		next := packed{Key: key, Owner: file.Owner, Value: file.Value, With: file.With}
		if stream == nil {
			stream, _ = gzip.NewWriterLevel(backup, gzip.BestSpeed) // The level is valid.
			files, next.LostThrough = gob.NewEncoder(stream), copied.LostThrough()
		}
		return files.Encode(next)
	}
	err := copied.Walk(ctx, pack)
	if err == nil && stream == nil && copied.LostThrough != nil && copied.LostThrough() > 0 {
		err = pack("", archive.File{})
	}
	if err != nil || stream == nil {
		return err
	}
	return stream.Close()
}

// Split returns the two parts of a backup. The second may be empty.
func Split(backup io.ReaderAt) (state, archived *io.SectionReader, err error) {
	whole := io.NewSectionReader(backup, 0, math.MaxInt64)
	buffered := bufio.NewReader(whole)
	stream, err := gzip.NewReader(buffered)
	if err != nil {
		return nil, nil, err
	}
	stream.Multistream(false)
	if _, err := io.Copy(io.Discard, stream); err != nil {
		return nil, nil, err
	}
	read, _ := whole.Seek(0, io.SeekCurrent) // It cannot fail.
	end := read - int64(buffered.Buffered())
	return io.NewSectionReader(backup, 0, end), io.NewSectionReader(backup, end, math.MaxInt64-end), nil
}

func eachPacked(archived *io.SectionReader, node *config.Node, visit func(Folder, packed) error) error {
	return eachListedFile(archived, func(file packed) error { return visit(sharedFolder(node), file) })
}

// eachListedFile gives an old version's file the list that it lacks, of the files that follow it.
func eachListedFile(archived *io.SectionReader, visit func(packed) error) error {
	var files []packed // of one version
	flush := func() error {
		for _, file := range files {
			if err := visit(file); err != nil {
				return err
			}
		}
		files = nil
		return nil
	}
	err := eachFile(archived, func(file packed) (err error) {
		if len(files) > 0 && !archive.GoesWith(file.Key, files[0].Key) {
			err = flush()
		}
		if len(files) > 0 && !slices.Contains(files[0].With, file.Key) {
			files[0].With = append(files[0].With, file.Key)
		}
		files = append(files, file)
		return err
	})
	if err != nil {
		return err
	}
	return flush()
}

func eachFile(archived *io.SectionReader, visit func(packed) error) error {
	stream, err := gzip.NewReader(io.NewSectionReader(archived, 0, archived.Size()))
	if err == io.EOF {
		return nil
	} else if err != nil {
		return err
	}
	for files := gob.NewDecoder(stream); ; {
		var file packed
		if err := files.Decode(&file); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if !file.onlyMark() && !archive.Archivable(file.Key) {
			return fmt.Errorf("%.100q is never archived", file.Key)
		}
		if err := visit(file); err != nil {
			return err
		}
	}
}

// CheckPacked changes nothing. It fails if a backup's files are damaged, or are not of the shared folder.
func CheckPacked(archived *io.SectionReader, node *config.Node) error {
	return eachPacked(archived, node, func(folder Folder, file packed) error {
		if file.onlyMark() {
			return nil
		}
		there, err := folder.getAdmitted(file.Key)
		otherOwner := archive.OwnersDiffer(there.Owner, file.Owner)
		rebuilt := strings.HasPrefix(file.Key, "basis/") || strings.HasPrefix(file.Key, "run/") // by an earlier restore, perhaps
		switch {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, errDamaged):
			return nil
		case err == nil && (otherOwner || !rebuilt && !bytes.Equal(there.Value, file.Value)):
			return fmt.Errorf("it belongs to another group than the archive: %s differs", folder.path(file.Key))
		}
		return err
	})
}

// HasFiles reports whether the second part of a backup has more than a mark.
func HasFiles(archived *io.SectionReader) bool {
	var found bool
	_ = eachFile(archived, func(first packed) error { // CheckPacked reports damage.
		found = !first.onlyMark()
		return io.EOF
	})
	return found
}

// Discard sets aside the files of an earlier restore whose group was never reconciled, and reports whether it did.
// They stay if they are of the backup that `view` shows, which may lack them. If it has none to replace them,
// they also stay if nothing shows whose they are.
func Discard(ctx context.Context, node *config.Node, replaced bool, copied store.Store) (bool, error) {
	waiting := string(sharedFolder(node).restoring())
	if _, err := patiently(waiting, func(fetch) (fs.FileInfo, error) { return os.Stat(waiting) }); err != nil {
		return false, nil // The archive may be out of reach.
	}
	if err := checkWaiting(ctx, copied, node); err == nil || !replaced && errors.Is(err, archive.ErrNoHistory) {
		return false, nil
	}
	return true, sharedFolder(node).setAsideRestored()
}

// Unpack gives the shared folder those of a backup's files that it lacks. A damaged one is moved aside.
func Unpack(archived *io.SectionReader, node *config.Node) error {
	var target Folder
	return eachPacked(archived, node, func(folder Folder, file packed) error {
		if target == "" {
			keys, err := folder.keys()
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if target = folder; len(keys) == 0 && !file.onlyMark() { // A mark has no owner to be checked.
				target = folder.restoring()
			}
			if err := cmp.Or(durable.MakeFolder(string(target)), target.markLost(file.LostThrough)); err != nil {
				return err
			}
		}
		if file.onlyMark() {
			return nil
		}
		folder = target
		switch _, err := folder.Get(file.Key); {
		case errors.Is(err, errDamaged):
			if err := os.Rename(folder.path(file.Key), folder.path(file.Key)+".damaged"); err != nil {
				return err
			}
		case !errors.Is(err, fs.ErrNotExist):
			return err
		}
		return folder.Put(file.Key, file.Owner, file.Value, file.With...)
	})
}
