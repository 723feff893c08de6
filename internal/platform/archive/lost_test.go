package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tieline/internal/platform/config"
	"tieline/internal/protocol/publish"
)

func TestAnArchiveThatHasLostItsNewestVersionGoesOnAtAPersonsWord(t *testing.T) {
	folder := Folder(t.TempDir())
	own := archiveTwo(t, gateway(t, "ours", "north", folder), byService).Store
	a := withoutSpares(own, &config.Node{Area: "north", Archive: &config.Archive{Dir: string(folder)}})
	var packed []string
	walk := func() error {
		return a.Walk(t.Context(), func(key string, _ publish.File) error {
			if number, ok := strings.CutPrefix(key, "version/00000000000"); ok {
				packed = append(packed, number)
			}
			return nil
		})
	}
	_ = os.Remove(folder.path("version/000000000002"))
	_ = os.WriteFile(filepath.Join(string(folder), "lost-through-1"), nil, 0o600)
	for _, err := range []error{a.Check(t.Context()), moveAll(t, a, 1), walk()} {
		if !strings.Contains(fmt.Sprint(err), "lost-through-2") {
			t.Fatal(err)
		}
	}

	_ = os.WriteFile(filepath.Join(string(folder), "lost-through-2"), nil, 0o600)
	for _, err := range []error{a.Check(t.Context()), moveAll(t, a, 1), walk()} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(packed, []string{"1", "3", "4"}) {
		t.Errorf("a backup has versions %v", packed)
	}
	if _, err := read(t, a, "version/000000000002"); err == nil {
		t.Error("the lost version passes for one that never existed")
	}
	if _ = os.Remove(folder.path("version/000000000003")); walk() == nil {
		t.Error("a later loss goes unnoticed")
	}
}
