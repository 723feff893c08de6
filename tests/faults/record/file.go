package record

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Entry is one line of a record's file. Exactly one field is set.
type Entry struct {
	Setup  *Setup                     `json:",omitempty"`
	Call   *Call                      `json:",omitempty"`
	Fault  *Fault                     `json:",omitempty"`
	Window *Window                    `json:",omitempty"`
	Exit   *Exit                      `json:",omitempty"`
	Shelf  *Shelf                     `json:",omitempty"`
	Bodies map[string]json.RawMessage `json:",omitempty"`
}

var began = time.Now()

// Now is the time by a clock that never steps.
func Now() time.Time { return began.Round(0).Add(time.Since(began)).UTC() }

// Writer writes entries as they happen, so that an interrupted run leaves its record.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	kept map[string]bool
	err  error
}

// Create starts a record at path.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	return &Writer{file: file, kept: map[string]bool{}}, err
}

// Continue adds to the record at path, or starts it.
func Continue(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	return &Writer{file: file, kept: map[string]bool{}}, err
}

// Add appends an entry. Close reports any error.
func (w *Writer) Add(entry Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.add(entry)
}

func (w *Writer) add(entry Entry) {
	if w.err == nil {
		w.err = json.NewEncoder(w.file).Encode(entry)
	}
}

// Digest names a body.
func Digest(body []byte) string {
	sum := sha256.Sum256(body)
	return hex.EncodeToString(sum[:8])
}

// Keep stores a body unless it is already stored, and returns its digest.
func (w *Writer) Keep(body []byte) string {
	digest := Digest(body)
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.kept[digest] {
		w.kept[digest] = true
		if !json.Valid(body) { // A damaged reply is evidence, and must not end the record.
			body, _ = json.Marshal(string(body))
		}
		w.add(Entry{Bodies: map[string]json.RawMessage{digest: body}})
	}
	return digest
}

// Close ends the record.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Read loads a record. One that was made on several machines has a file from each.
func Read(paths ...string) (*Record, error) {
	r := &Record{Bodies: map[string]json.RawMessage{}}
	for _, path := range paths {
		if err := r.read(path); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *Record) read(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		entry := Entry{Bodies: r.Bodies}
		switch err := decoder.Decode(&entry); {
		case err == io.EOF:
			return nil
		case err != nil:
			return fmt.Errorf("%s: %w", path, err)
		case entry.Setup != nil:
			r.Setup = *entry.Setup
		case entry.Call != nil:
			r.Calls = append(r.Calls, *entry.Call)
		case entry.Fault != nil:
			r.Faults = append(r.Faults, *entry.Fault)
		case entry.Window != nil:
			r.Windows = append(r.Windows, *entry.Window)
		case entry.Shelf != nil:
			r.Shelves = append(r.Shelves, *entry.Shelf)
		case entry.Exit != nil:
			r.Exits = append(r.Exits, *entry.Exit)
		}
	}
}
