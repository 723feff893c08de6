package disk

import (
	"bytes"
	"errors"
	"os"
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
