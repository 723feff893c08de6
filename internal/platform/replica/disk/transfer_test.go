package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestATransferWhoseLogBeginsAfterItsDatabaseIsNoBackup(t *testing.T) {
	_, image := founded(t)
	database, err := os.ReadFile(image.Database)
	must(t, err)
	image.Log.Base.Index++
	var transfer bytes.Buffer
	must(t, Send(&transfer, image.Log, bytes.NewReader(database)))
	if err := CheckTransfer(&transfer, t.TempDir()); !errors.Is(err, ErrUnusable) {
		t.Errorf("no restore would take it, but the check says: %v", err)
	}
}

func TestACheckRemovesTheCopiesOfKilledChecksAndNothingElse(t *testing.T) {
	_, image := founded(t)
	database, err := os.ReadFile(image.Database)
	must(t, err)
	var transfer bytes.Buffer
	must(t, Send(&transfer, image.Log, bytes.NewReader(database)))
	folder := t.TempDir()
	for _, name := range []string{".tieline-unchecked-123", "unchecked123"} {
		must(t, os.WriteFile(filepath.Join(folder, name), database, 0o600))
	}
	must(t, CheckTransfer(bytes.NewReader(transfer.Bytes()), folder, func(first Image) error {
		second := CheckTransfer(&transfer, folder)
		_, err := os.Stat(first.Database)
		return errors.Join(second, err)
	}))
	if left, _ := os.ReadDir(folder); len(left) != 1 || left[0].Name() != "unchecked123" {
		t.Errorf("the folder has %v", left)
	}
}
