package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAWriteThatFailsLeavesTheOldFileAndNoOther(t *testing.T) {
	folder, broken := t.TempDir(), errors.New("broken off")
	path := filepath.Join(folder, "file")
	replace := func(text string, failure error) error {
		return Replace(path, func(file *os.File) error {
			_, err := file.WriteString(text)
			return errors.Join(err, failure)
		})
	}
	if err := replace("old", nil); err != nil {
		t.Fatal(err)
	}
	if err := replace("new", broken); !errors.Is(err, broken) {
		t.Errorf("got %v, want %v", err, broken)
	}
	text, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(folder); string(text) != "old" || len(files) != 1 {
		t.Errorf("the file has %q, and the folder %v", text, files)
	}
}
