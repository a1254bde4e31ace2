package main

import (
	"go/parser"
	"go/token"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// promises are the folders of bugs/ that hold bugs against the four promises, in their order.
// The one other folder, accidents, undoes the fixes that keep one node or client from harming the rest.
var promises = []string{"published", "forward", "budget", "fresh"}

func (m mutant) againstAPromise() bool { return slices.Contains(promises, path.Dir(m.name)) }

// This is the part of `make mutants` that is cheap enough for every run.
func TestEveryMutantAppliesAndNamesATest(t *testing.T) {
	mutants, err := load("..")
	if err != nil {
		t.Fatal(err)
	}
	againstPromises, inWiring := 0, 0
	for _, m := range mutants {
		_, mutated, err := m.apply("..")
		if err == nil {
			_, err = parser.ParseFile(token.NewFileSet(), m.file, mutated, parser.SkipObjectResolution)
		}
		if err != nil {
			t.Errorf("mutants/bugs/%s.txtar: %v", m.name, err)
		}
		if !isInMakeTest(t, m.test) {
			t.Errorf("mutants/bugs/%s.txtar: `make test` has no %s", m.name, m.test)
		}
		if m.againstAPromise() {
			againstPromises++
			if m.inWiring() {
				inWiring++
			}
		}
	}
	if againstPromises < 30 || 2*inWiring < againstPromises {
		t.Errorf("%d mutants are against the promises, and %d of them in the wiring: keep at least 30, and half", againstPromises, inWiring)
	}
}

// isInMakeTest reports whether a test exists, in a file that needs no build tag.
func isInMakeTest(t *testing.T, named test) bool {
	files, _ := filepath.Glob(filepath.Join("..", named.pkg, "*_test.go"))
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(string(source), "\nfunc "+named.name+"(") && !strings.HasPrefix(string(source), "//go:build") {
			return true
		}
	}
	return false
}

const toyCode = `package main

func double(n int) int { return 2 * n }

func main() { print(double(3)) }
`

const toyTests = `package main

import (
	"os/exec"
	"testing"
)

func TestProgram(t *testing.T) {
	if output, _ := exec.Command("go", "run", ".").CombinedOutput(); string(output) != "6" {
		t.Fail()
	}
}

func TestNothing(t *testing.T) {}
func TestBroken(t *testing.T)  { t.Fail() }

func TestSkipped(t *testing.T) {
	if double(3) == 6 {
		t.Skip()
	}
	t.Fail()
}
`

func TestOnlyATestThatFailsForTheBugCatchesIt(t *testing.T) {
	for name, c := range map[string]struct{ old, new, test, want string }{
		"caught":       {"2  *  n", "3 * n", "TestProgram", "1 of 1 mutants were caught"},
		"survives":     {"2 * n", "3 * n", "TestNothing", "SURVIVED"},
		"is outdated":  {"n + n", "3 * n", "TestProgram", "no longer applies"},
		"is ambiguous": {"double", "triple", "TestProgram", "no longer applies"},
		"is not Go":    {"2 * n", "2 * m", "TestProgram", "does not compile"},
		"only panics":  {"2 * n", "[]int{}[n]", "TestSkipped", "only causes a panic"},
		"broken test":  {"2 * n", "3 * n", "TestBroken", "fails without the bug"},
		"skipped test": {"2 * n", "3 * n", "TestSkipped", "is skipped"},
		"missing test": {"2 * n", "3 * n", "TestMissing", "neither passed nor failed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			write(t, root, "go.mod", "module toy\n")
			write(t, root, "toy/toy.go", toyCode)
			write(t, root, "toy/toy_test.go", toyTests)
			write(t, root, "mutants/bugs/fresh/toy.txtar",
				"A bug.\n\nfile: toy/toy.go\ntest: ./toy "+c.test+"\n-- old --\n"+c.old+"\n-- new --\n"+c.new+"\n")

			var printed strings.Builder
			err := options{}.run(t.Context(), root, &printed)
			if (err == nil) != (name == "caught") || !strings.Contains(printed.String(), c.want) {
				t.Errorf("got %v, and want %q in:\n%s", err, c.want, &printed)
			}
			if source, _ := os.ReadFile(filepath.Join(root, "toy/toy.go")); string(source) != toyCode {
				t.Error("the working tree was changed")
			}
		})
	}
}

func TestThePartsHaveEachMutantOnce(t *testing.T) {
	all, err := load("..")
	if err != nil {
		t.Fatal(err)
	}
	var dealt []mutant
	for _, part := range []string{"1/3", "2/3", "3/3"} {
		some, err := partOf(all, part)
		if err != nil || len(some) < len(all)/4 {
			t.Fatalf("%s has %d of %d: %v", part, len(some), len(all), err)
		}
		dealt = append(dealt, some...)
	}
	if len(dealt) != len(all) || slices.ContainsFunc(all, func(m mutant) bool { return !slices.Contains(dealt, m) }) {
		t.Errorf("the parts have %d, which are not the %d", len(dealt), len(all))
	}
	if _, err := partOf(all, "4/3"); err == nil {
		t.Error("there is a fourth part of three")
	}
}

func TestOnlyWhatAnEarlierRunCaughtIsSkipped(t *testing.T) {
	mutants := []mutant{{name: "fresh/caught-too"}, {name: "fresh/survived"}, {name: "fresh/caught"}}
	var printed strings.Builder
	earlier := &report{out: &printed}
	earlier.add(mutants[0], "", nil)
	earlier.add(mutants[1], "", errSurvived)
	folder := t.TempDir()
	write(t, folder, "report", printed.String())
	if left, err := withoutCaught(slices.Clone(mutants), []string{filepath.Join(folder, "report")}); err != nil || !slices.Equal(left, mutants[1:]) {
		t.Errorf("got %v and %v", left, err)
	}
}

func write(t *testing.T, root, name, text string) {
	t.Helper()
	path := filepath.Join(root, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}
