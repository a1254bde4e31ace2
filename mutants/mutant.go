package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/rogpeppe/go-internal/txtar"
)

// core is the code that simulations run as it is. All else is wiring, and so is the real disk.
var core = []string{"internal/model/", "internal/storage/", "internal/feeding/", "internal/publishing/"}

var realDisk = []string{"internal/storage/disk/os.go", "internal/storage/disk/os_file.go"}

// A mutant is one bug, and the test that must catch it. README.md describes its file.
type mutant struct {
	name     string // such as budget/origin-spends-all
	bug      string
	file     string // from the repository's root
	old, new string
	test     test
}

// test names a Go test, such as ./e2e TestFoo.
type test struct{ pkg, name string }

func (t test) String() string { return t.pkg + " " + t.name }

func (m mutant) inWiring() bool {
	return slices.Contains(realDisk, m.file) || !slices.ContainsFunc(core, func(folder string) bool { return strings.HasPrefix(m.file, folder) })
}

// load reads all the mutants of the repository at root.
func load(root string) ([]mutant, error) {
	files, err := filepath.Glob(filepath.Join(root, "mutants", "bugs", "*", "*"))
	if err != nil || len(files) == 0 {
		return nil, errors.New("found no mutants/bugs: run this from the repository's root")
	}
	var mutants []mutant
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		m, err := parse(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w: see mutants/README.md", file, err)
		}
		m.name = filepath.Base(filepath.Dir(file)) + "/" + strings.TrimSuffix(filepath.Base(file), ".txtar")
		mutants = append(mutants, m)
	}
	return mutants, nil
}

var header = regexp.MustCompile(`(?s)^(.+?)\n\nfile: (\S+)\ntest: (\./\S+) (Test\w+)\n+$`)

func parse(text []byte) (mutant, error) {
	archive := txtar.Parse(text)
	fields := header.FindStringSubmatch(string(archive.Comment))
	if fields == nil {
		return mutant{}, errors.New("it must begin with the bug, an empty line, `file: PATH` and `test: PACKAGE NAME`")
	}
	if len(archive.Files) != 2 || archive.Files[0].Name != "old" || archive.Files[1].Name != "new" {
		return mutant{}, errors.New("it must end with the sections old and new")
	}
	return mutant{
		bug: fields[1], file: fields[2], test: test{pkg: fields[3], name: fields[4]},
		old: strings.TrimSpace(string(archive.Files[0].Data)), new: strings.TrimSpace(string(archive.Files[1].Data)),
	}, nil
}

// apply returns the mutant's file as it is, and with the bug in it.
// Any white space matches any other, since gofmt realigns a line when its neighbours change.
func (m mutant) apply(root string) (sound, mutated string, err error) {
	text, err := os.ReadFile(filepath.Join(root, m.file))
	if err != nil {
		return "", "", fmt.Errorf("it no longer applies: %w", err)
	}
	source := string(text)
	pattern := strings.Join(strings.Fields(regexp.QuoteMeta(m.old)), `\s+`)
	places := regexp.MustCompile(pattern).FindAllStringIndex(source, -1)
	if len(places) != 1 {
		return "", "", fmt.Errorf("it no longer applies: its old text is in %s %d times: plant the same bug in the code as it is now", m.file, len(places))
	}
	return source, source[:places[0][0]] + m.new + source[places[0][1]:], nil
}
