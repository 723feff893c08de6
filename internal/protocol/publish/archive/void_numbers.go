package archive

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// A restore can make thousands of numbers void, which are too many to read one by one.
const VoidsPerRead = 100

func upwards(number uint64) uint64   { return number + 1 }
func Downwards(number uint64) uint64 { return number - 1 }

// Whether a version that is lost for good counts as void.
const passLost, StopAtLost = true, false

// VoidsFrom counts the void numbers in a row, beginning with this one. It stops at a number that it cannot read, whose
// error the caller will meet. It opens no archived file beyond that, since such a file may be large, or may hang.
func VoidsFrom(ctx context.Context, s store.Store, number uint64, step func(uint64) uint64, lostToo bool) (count uint64) {
	archive, isArchive := s.(Archive)
	if isArchive {
		s = archive.Store
	}
	for number > 0 {
		var spans []store.Span
		for ; number > 0 && len(spans) < VoidsPerRead; number = step(number) {
			spans = append(spans, store.Key(publish.VersionKey(number)))
		}
		var gone extent
		found, err := s.Read(ctx, spans)
		if err != nil || isArchive && store.Read(ctx, s, gone.queries()...) != nil {
			return count
		}
		for i, entries := range found {
			if len(entries) == 0 && gone.covers(spans[i].Key) && ctx.Err() == nil {
				if entries, err = archive.fetch(ctx, spans[i].Key, gone); lostToo && errors.Is(err, ErrGivenUp) {
					count, err = count+1, nil
					continue
				}
			}
			var version pb.Version
			if err != nil || len(entries) == 0 || proto.Unmarshal(entries[0].Value, &version) != nil || !version.Void || version.Unread {
				return count
			}
			count++
		}
	}
	return count
}
