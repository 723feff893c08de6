package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"sync"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// These read a member's files in short steps that are timed, so that a disk which hangs can be told from a large store.

// source is an io.WriterTo.
type source func(io.Writer) (int64, error)

func (s source) WriteTo(w io.Writer) (int64, error) { return s(w) }

// File is a file that is opened only when it is copied.
func File(path string) io.WriterTo {
	return source(func(w io.Writer) (int64, error) {
		file, err := os.Open(path)
		if err != nil {
			return 0, err
		}
		defer file.Close()
		return file.WriteTo(w)
	})
}

// LastCommit is a running member's database as its file has it. etcd's own snapshot would begin with a commit.
func LastCommit(server *etcdserver.EtcdServer) io.WriterTo {
	return source(func(w io.Writer) (int64, error) {
		tx, err := beginReading(server)
		if err != nil {
			return 0, err
		}
		defer tx.Rollback()
		return tx.WriteTo(w)
	})
}

func beginReading(server *etcdserver.EtcdServer) (*bolt.Tx, error) {
	guarded, ok := server.Backend().(guardedBackend)
	if !ok {
		return nil, errors.New("it is taking over its leader's database")
	}
	fields := reflect.ValueOf(guarded.Backend).Elem()
	lock := settable(fields, "mu").Addr().Interface().(*sync.RWMutex)
	lock.RLock()
	defer lock.RUnlock()
	return settable(fields, "db").Interface().(*bolt.DB).Begin(false)
}

// Timed times each wait for the next piece of a file, and not the waits for whoever takes them.
func Timed(file io.WriterTo, begin Timer) io.WriterTo {
	return source(func(w io.Writer) (int64, error) {
		between := &betweenReads{w, begin, begin(ReadingFiles)}
		defer func() { between.end() }()
		return file.WriteTo(between)
	})
}

type betweenReads struct {
	to    io.Writer
	begin Timer
	end   func()
}

func (b *betweenReads) Write(piece []byte) (int, error) {
	b.end()
	defer func() { b.end = b.begin(ReadingFiles) }()
	return b.to.Write(piece)
}

// ReadThrough comes before Inspect, which cannot be timed in steps. It leaves errors for that to find.
func (d *Dir) ReadThrough(begin Timer) {
	var paths []string
	end := begin(ReadingFiles)
	_ = filepath.WalkDir(d.path(live), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && filepath.Ext(path) != ".tmp" { // which etcd has only set aside for its log
			paths = append(paths, path)
		}
		return nil
	})
	end()
	for _, path := range paths {
		_, _ = Timed(File(path), begin).WriteTo(io.Discard)
	}
}
