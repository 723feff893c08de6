package disk

import (
	"errors"
	"io/fs"
	"os"
	"reflect"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tieline/internal/platform/replica/rejoin"
)

func marked(t *testing.T, mark rejoin.Mark) (*Dir, Image, *MarkFile) {
	d, image := founded(t)
	if _, err := d.markPath(); err != nil {
		t.Skip("this machine can keep no marks: ", err)
	}
	file, err := d.NewMark(mark.Life)
	must(t, err)
	t.Cleanup(func() { _ = file.Discard() })
	must(t, file.Write(rejoin.Mark{Life: mark.Life, Seen: map[string]rejoin.Sighting{"b": {Life: "a longer mark"}}}))
	must(t, file.Write(mark))
	return d, image, file
}

func TestAMarkIsTakenOnceAndNoOtherStateOfTheDiskNamesItsLife(t *testing.T) {
	mark := rejoin.Mark{Life: "first", Term: 3, Last: rejoin.Position{Term: 2, Index: 7}}
	d, image, _ := marked(t, mark)
	if copied, _ := founded(t); copied.TakeMark() != nil {
		t.Error("another folder has been given the mark")
	}
	if taken := d.TakeMark(); !reflect.DeepEqual(taken, &mark) || d.RecordedLife() != mark.Life {
		t.Errorf("the mark is %v, and the disk names %q", taken, d.RecordedLife())
	}
	if d.TakeMark() != nil {
		t.Error("it has been taken twice")
	}
	if must(t, d.Install(image)); d.RecordedLife() != "" {
		t.Error("a new state names the old life")
	}
}

func TestAMarkThatWasEndedOrTornIsNotFound(t *testing.T) {
	for name, end := range map[string]func(*MarkFile) error{
		"ended": (*MarkFile).Discard,
		"torn":  func(f *MarkFile) error { _, err := f.file.WriteAt([]byte("torn"), 40); return err },
	} {
		d, _, file := marked(t, rejoin.Mark{Life: "first"})
		if must(t, end(file)); d.TakeMark() != nil {
			t.Errorf("a mark that was %s has been found", name)
		}
	}
}

func TestOnlyOldMarksAreSwept(t *testing.T) {
	fresh, _, _ := marked(t, rejoin.Mark{Life: "fresh"})
	_, _, old := marked(t, rejoin.Mark{Life: "old"})
	must(t, os.Chtimes(old.file.Name(), time.Time{}, time.Now().Add(-2*markKept)))
	SweepMarks()
	if _, err := os.Stat(old.file.Name()); !errors.Is(err, fs.ErrNotExist) || fresh.TakeMark() == nil {
		t.Errorf("the old mark is left (%v), or the fresh one is gone", err)
	}
}

// notedLog stands for etcd's, and notes its writes among what the watcher hears.
type notedLog struct {
	storage.Storage
	note func(string)
}

func (l notedLog) Save(*raftpb.HardState, []*raftpb.Entry) error { l.note("write"); return nil }
func (l notedLog) SaveSnap(*raftpb.Snapshot) error               { l.note("write"); return nil }

func TestAWatcherHearsOfEveryPromiseInTime(t *testing.T) {
	snapshot := func(term, index uint64) *raftpb.Snapshot {
		return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &term, Index: &index}}
	}
	entries := []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(11))}}
	saved := raft.NewMemoryStorage()
	must(t, errors.Join(saved.ApplySnapshot(snapshot(2, 10)), saved.Append(entries)))
	var heard string
	note := func(event string) { heard += event + " " }
	log := watchedLog{notedLog{note: note}, saved, LogWatcher{
		Begin:     func(string) func() { return func() {} },
		Saving:    func([]*raftpb.Entry) { note("saving") },
		Saved:     func(uint64) { note("saved") },
		Replacing: func(rejoin.Position) { note("replacing") },
	}}
	expect := func(what string, err error, want string) {
		if must(t, err); heard != want {
			t.Errorf("for %s it heard %q, not %q", what, heard, want)
		}
		heard = ""
	}
	expect("an entry", log.Save(nil, entries), "saving write saved ")
	expect("a vote", log.Save(&raftpb.HardState{Term: new(uint64(3)), Vote: new(uint64(1))}, nil), "write saved ")
	expect("a leader's snapshot", log.SaveSnap(snapshot(2, 20)), "replacing write ")
	expect("one that overrules an entry", log.SaveSnap(snapshot(3, 11)), "replacing write ")
	// These would take the mark back, to where an older copy of the disk may end.
	expect("its own snapshot", log.SaveSnap(snapshot(2, 11)), "write ")
	expect("one that a leader's has overtaken", log.SaveSnap(snapshot(1, 5)), "write ")
}
