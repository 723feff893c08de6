package archive

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// ShelfReader reads a record from a shelf, whatever the store says that it has archived, and reports
// whether it could.
type ShelfReader func(key string, into proto.Message) bool

// ShelfOf returns a reader of the shelf behind a store, which finds nothing if there is none.
func ShelfOf(ctx context.Context, s store.Store) (read ShelfReader, err error) {
	var gone extent
	a, _ := s.(Archive)
	if a.Shelf != nil {
		err = store.Read(ctx, a.Store, gone.queries()...)
	}
	return func(key string, into proto.Message) bool {
		file, err := a.get(key, gone)
		if err == nil {
			file.Value, err = a.expanded(key, file, gone)
		}
		return err == nil && proto.Unmarshal(file.Value, into) == nil
	}, err
}

// ReadUnlessArchived reads a version, or gives nil if that would take an archive which fails. A recovery
// must not depend on one.
func ReadUnlessArchived(ctx context.Context, s store.Store, number uint64) (version *pb.Version, err error) {
	if err = store.Read(ctx, s, store.One(publish.VersionKey(number), &version)); errors.Is(err, ErrUnreadable) {
		return nil, nil
	}
	return version, err
}

// UntilItHangs returns a store for one step, which has the time to wait for only one read that hangs.
func UntilItHangs(s store.Store) store.Store {
	a, _ := s.(Archive)
	if a.Shelf == nil {
		return s
	}
	shelf := &impatientShelf{Shelf: a.Shelf}
	if spare := a.Spare; spare != nil {
		a.Spare = func(key string, archived uint64) (File, error) {
			file, err := spare(key, archived)
			shelf.noteHang(err)
			return file, err
		}
	}
	a.Shelf = shelf
	return a
}

type impatientShelf struct {
	Shelf
	hang error
}

func (s *impatientShelf) Get(key string) (File, error) {
	if s.hang != nil {
		return File{}, s.hang
	}
	file, err := s.Shelf.Get(key)
	s.noteHang(err)
	return file, err
}

func (s *impatientShelf) noteHang(err error) {
	if errors.Is(err, ErrShelfHangs) {
		s.hang = err
	}
}

// Unshelved returns a store without the archive behind it.
func Unshelved(s store.Store) store.Store {
	if archive, ok := s.(Archive); ok {
		return archive.Store
	}
	return s
}
