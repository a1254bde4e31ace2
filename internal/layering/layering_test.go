// Package layering holds the rules about which package may use what.
package layering

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/larkfeed/freshet/"

// layers are the folders of internal/. A package may import its own layer and those before it.
var layers = []string{"model", "storage", "feeding", "publishing", "machine", "network", "node", "tool"}

// protocol is the layers that a simulation must be able to drive and to replay.
// They are handed the time, the bytes and their chances, and reach for none.
var protocol = layers[:slices.Index(layers, "machine")]

// systemCalls lists the only files of those layers that know of an operating system.
var systemCalls = []string{
	"internal/storage/disk/os.go", // the real folder, which only a process opens
	"internal/storage/disk/os_file.go",
	"internal/storage/disk/os_reserve.go", "internal/storage/disk/os_reserve_linux.go", // and its files
	"internal/storage/disk/memory_file.go", // for ENOSPC
	"internal/storage/disk/sync_linux.go", "internal/storage/disk/sync_other.go",
	// Whether a real folder is a copy, which only a process asks:
	"internal/storage/disk/birth_linux.go", "internal/storage/disk/birth_darwin.go",
	// Memory outside the Go heap:
	"internal/storage/store/mapping.go", "internal/storage/store/mapping_linux.go",
}

var repository = os.DirFS("../..")

// eachFile visits the Go files, apart from tests, in and below a folder of the repository.
func eachFile(t *testing.T, folder string, visit func(name string, file *ast.File)) {
	t.Helper()
	visited := 0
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
	eachFile(t, folder, func(name string, file *ast.File) { forbidImportsIn(t, name, file, reason, trees) })
}

func forbidImportsIn(t *testing.T, name string, file *ast.File, reason string, trees []string) {
	t.Helper()
	for _, spec := range file.Imports {
		imported := strings.Trim(spec.Path.Value, `"`)
		if slices.ContainsFunc(trees, func(tree string) bool { return strings.HasPrefix(imported+"/", tree+"/") }) {
			t.Errorf("%s imports %s, but %s", name, imported, reason)
		}
	}
}

func TestImportsRunOneWay(t *testing.T) {
	for i, layer := range layers {
		for _, later := range layers[i+1:] {
			forbidImports(t, "internal/"+layer, layer+" comes before "+later, module+"internal/"+later)
		}
		if layer != "tool" {
			forbidImports(t, "internal/"+layer, "only tools are clients", module+"client")
		}
	}
	forbidImports(t, "client", "a client runs on machines that cannot run a node",
		module+"internal/machine", module+"internal/node", module+"internal/tool")
	forbidImports(t, "api", "users import it", module+"internal", module+"client")
	forbidImports(t, "internal", "only the command starts a node",
		module+"internal/node/origin", module+"internal/node/relay", module+"internal/node/host")
}

// The path of a row can be rebuilt by itself only while releases, rollbacks and rescues stay behind
// intake.Node, the ledger and serving.Shard. The wiring in package origin is forbidden to all by TestImportsRunOneWay.
func TestTheDataPathImportsNoReleasesRollbacksOrRescues(t *testing.T) {
	var control []string
	for _, name := range []string{"publishing/undo", "publishing/agreedtime", "publishing/lineage", "publishing/pacing", "model/history", "feeding/replica", "feeding/exporter"} {
		control = append(control, module+"internal/"+name)
	}
	for _, folder := range []string{"node/intake", "node/runner", "node/lookup", "publishing/entry"} {
		forbidImports(t, "internal/"+folder, "the data path must leave that to control code", control...)
	}
	for _, folder := range []string{"node/intake", "node/runner", "publishing/entry"} {
		forbidImports(t, "internal/"+folder, "the catalog has the releases", module+"internal/model/catalog")
	}
	forbidImports(t, "internal/node/runner", "it runs any state machine", module+"internal/publishing/ledger")
	forbidImports(t, "internal/publishing/entry", "a client must be able to encode an entry",
		module+"internal/storage", module+"internal/feeding", module+"internal/publishing/group", module+"internal/publishing/ledger")
}

func TestProtocolHasNoSocketsFilesClocksOrGoroutines(t *testing.T) {
	outside := []string{"os", "net", "syscall", "context", "crypto/rand", "golang.org/x/sys", "golang.org/x/sync", "google.golang.org/grpc"}
	for _, layer := range protocol {
		eachFile(t, "internal/"+layer, func(name string, file *ast.File) {
			if !slices.Contains(systemCalls, name) {
				forbidImportsIn(t, name, file, "protocol code must run in the simulation", outside)
			}
			for node := range ast.Preorder(file) {
				if use := unrepeatable(node); use != "" {
					t.Errorf("%s uses %s, which a simulation cannot replay", name, use)
				}
			}
		})
	}
}

// unrepeatable names what a node of the syntax tree takes from outside the simulation, if anything.
func unrepeatable(node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "a goroutine"
	case *ast.SelectorExpr:
		from, _ := node.X.(*ast.Ident)
		use := from.String() + "." + node.Sel.Name
		seeded := slices.Contains([]string{"rand.Rand", "rand.New", "rand.NewPCG"}, use)
		if from.String() == "rand" && !seeded || slices.Contains([]string{
			"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.Tick", "time.NewTicker", "time.NewTimer",
			"sync.WaitGroup", "disk.OS",
		}, use) {
			return use
		}
	}
	return ""
}

// What differs between an origin node, a relay and a host belongs in that role's replica.Policy.
func TestFeedingNeverAsksWhichRoleItIsIn(t *testing.T) {
	eachFile(t, "internal/feeding", func(name string, file *ast.File) {
		for node := range ast.Preorder(file) {
			selector, isSelector := node.(*ast.SelectorExpr)
			if isSelector && strings.HasSuffix(strings.ToLower(types.ExprString(selector)), "self.role") {
				t.Errorf("%s asks for its own node's role", name)
			}
		}
	})
	roles := []string{module + "internal/feeding/exporter", module + "internal/feeding/importer", module + "internal/feeding/serving"}
	forbidImports(t, "internal/feeding/share", "it serves more than one role", roles...)
	forbidImports(t, "internal/feeding/exporter", "an origin node is no part of a region", roles[1:]...)
}

func TestTheArchitectureShowsEveryPackage(t *testing.T) {
	text, err := fs.ReadFile(repository, "ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	eachFile(t, "internal", func(name string, _ *ast.File) {
		folders := strings.Split(path.Dir(name), "/")[1:]
		if len(folders) > 0 && folders[0] == "simulation" {
			return
		}
		if len(folders) < 2 || !slices.Contains(layers, folders[0]) {
			t.Errorf("%s is in no package of the layers %v", name, layers)
			return
		}
		_, rest, _ := strings.Cut(string(text), "| [`"+folders[0]+"`]")
		if line, _, _ := strings.Cut(rest, "\n"); !strings.Contains(line, "`"+folders[1]+"`") {
			t.Errorf("the table of folders in ARCHITECTURE.md lacks the package of %s", name)
		}
	})
}

func TestTheLabSeesOnlyWhatAUserSees(t *testing.T) {
	for _, folder := range []string{"lab", "cmd/freshet-lab"} {
		forbidImports(t, folder, "the lab must judge from outside", module+"internal")
	}
}

func TestTheAuditSharesNothingWithWhatItChecks(t *testing.T) {
	eachFile(t, "audit", func(name string, file *ast.File) {
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			if ours && imported != "client" && !strings.HasPrefix(imported, "api/") && !strings.HasPrefix(imported, "audit/") {
				t.Errorf("%s imports %s, but the audit may use only client and api", name, imported)
			}
		}
	})
}

func TestTheProductDoesNotKnowItsWorkloads(t *testing.T) {
	for _, folder := range []string{"api", "client", "cmd/freshet", "internal"} {
		forbidImports(t, folder, "the product must not depend on what measures it", module+"lab")
	}
}
