// Package internal_test holds the folders to the layers that docs/architecture.md describes. The
// compiler rules out a circle of packages, and these tests rule out one of layers.
package internal_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// layers lists, for each folder here, the others that its code may import.
var layers = map[string][]string{
	"gen":      {},
	"method":   {"gen"},
	"host":     {"gen"},
	"protocol": {"gen", "method", "host"},
	"platform": {"gen", "host", "protocol"},
	"serve":    {"gen", "host", "protocol", "platform"},
	"testonly": {"gen", "method", "host", "protocol"},
}

func TestEachLayerImportsOnlyFromThoseBelowIt(t *testing.T) {
	eachImport(t, func(file, layer, imported string) {
		allowed, known := layers[layer]
		if !known {
			t.Fatalf("%s is in no layer: move it, or add its folder to this test and to docs/architecture.md", file)
		}
		path, ours := strings.CutPrefix(imported, "tieline/internal/")
		if other, _, _ := strings.Cut(path, "/"); ours && other != layer && !slices.Contains(allowed, other) {
			t.Errorf("%s imports %s, but %s may import only from %v", file, imported, layer, allowed)
		}
	})
}

// The simulator can drive only code that leaves the network and the disk to its caller.
func TestTheMethodAndTheProtocolsDoNoInputOrOutput(t *testing.T) {
	forbidden := []string{"net", "os", "syscall", "go.etcd.io", "connectrpc.com"}
	eachImport(t, func(file, layer, imported string) {
		root, _, _ := strings.Cut(imported, "/")
		if (layer == "method" || layer == "protocol") && slices.Contains(forbidden, root) {
			t.Errorf("%s imports %s, but must reach the world only through the interfaces in host", file, imported)
		}
	})
}

// The parties share no store, so code for one of them has no business with the other's records.
func TestTheCoordinatorAndTheAreasShareOnlyWhatCrossesTheBorder(t *testing.T) {
	sideOf := func(path string) string {
		for side, folders := range map[string][]string{
			"the coordinator": {"coordinator", "publish/ledger", "publish/recovery"},
			"an area":         {"gateway", "absence", "publish/participant"},
		} {
			if slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(path+"/", "protocol/"+folder+"/") }) {
				return side
			}
		}
		return ""
	}
	eachImport(t, func(file, _, imported string) {
		if own, other := sideOf(file), sideOf(strings.TrimPrefix(imported, "tieline/internal/")); own != "" && other != "" && own != other {
			t.Errorf("%s is for %s, but imports %s", file, own, imported)
		}
	})
}

// eachImport visits the imports of every file that is not a test.
func eachImport(t *testing.T, visit func(file, layer, imported string)) {
	err := fs.WalkDir(os.DirFS("."), ".", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		layer, _, _ := strings.Cut(file, "/")
		for _, spec := range parsed.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value) // The parser has checked it.
			visit(file, layer, imported)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
