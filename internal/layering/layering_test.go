// Package layering holds the rules about which package may use what.
package layering

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/larkfeed/freshet/"

// protocol lists the packages that a simulation must be able to drive and to
// replay. They are handed the time and the bytes, and reach for neither.
var protocol = []string{
	"internal/feeding/budget", "internal/feeding/coding", "internal/feeding/feed", "internal/feeding/frontier", "internal/publishing/group", "internal/publishing/ledger", "internal/feeding/loan", "internal/model/partition",
	"internal/feeding/priority", "internal/feeding/replica", "internal/feeding/route", "internal/model/row", "internal/storage/rowset", "internal/feeding/tally",
}

// eachFile visits the Go files, apart from tests, in and below a folder of the repository.
func eachFile(t *testing.T, folder string, visit func(name string, file *ast.File)) {
	t.Helper()
	repository, visited := os.DirFS("../.."), 0
	err := fs.WalkDir(repository, folder, func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
		if err == nil {
			visited++
			visit(name, file)
		}
		return err
	})
	if err != nil || visited == 0 {
		t.Fatalf("read %d files of %s: %v", visited, folder, err)
	}
}

func forbidImports(t *testing.T, folder, reason string, trees ...string) {
	t.Helper()
	eachFile(t, folder, func(name string, file *ast.File) {
		for _, spec := range file.Imports {
			imported := strings.Trim(spec.Path.Value, `"`)
			if slices.ContainsFunc(trees, func(tree string) bool { return strings.HasPrefix(imported+"/", tree+"/") }) {
				t.Errorf("%s imports %s, but %s", name, imported, reason)
			}
		}
	})
}

func TestProtocolHasNoSocketsFilesClocksOrGoroutines(t *testing.T) {
	clocks := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTicker", "NewTimer"}
	for _, folder := range protocol {
		forbidImports(t, folder, "protocol code must run in the simulation",
			"os", "net", "syscall", "crypto/rand", "google.golang.org/grpc", module+"internal/machine/clock")
		eachFile(t, folder, func(name string, file *ast.File) {
			for node := range ast.Preorder(file) {
				switch node := node.(type) {
				case *ast.GoStmt:
					t.Errorf("%s starts a goroutine, which a simulation cannot replay", name)
				case *ast.SelectorExpr:
					if from, ok := node.X.(*ast.Ident); ok && from.Name == "time" && slices.Contains(clocks, node.Sel.Name) {
						t.Errorf("%s uses time.%s: take the time as an argument", name, node.Sel.Name)
					}
				}
			}
		})
	}
}

func TestTheLabSeesOnlyWhatAUserSees(t *testing.T) {
	for _, folder := range []string{"lab", "cmd/freshet-lab"} {
		forbidImports(t, folder, "the lab must judge from outside", module+"internal")
	}
}

func TestTheProductDoesNotKnowItsWorkloads(t *testing.T) {
	for _, folder := range []string{"api", "client", "cmd/freshet", "internal"} {
		forbidImports(t, folder, "the product must not depend on what measures it", module+"lab")
	}
}
