package main

import (
	"go/build"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	testFile = regexp.MustCompile(`(_test\.go|_test\.py|/test_[^/]*\.py)$`)
	goTest   = regexp.MustCompile(`(?m)^func ((?:Test|Example|Fuzz)\w*)\(`)
)

// A suite finds its tests by folder, build tag and name. A test that fits none would never run, and nothing would say so.
func TestEveryTestIsInASuite(t *testing.T) {
	if build.Default.GOOS != "linux" || build.Default.GOARCH != "amd64" {
		t.Skip("some tests build only on CI's platform, linux/amd64")
	}
	t.Chdir("..")
	sources := sourcesByFile(t)
	for _, file := range testFiles(t) {
		switch path.Dir(file) {
		case "python/tests/gpu": // CI has no GPU
			continue
		case "tools/chart": // another module, which a command of the deploy suite tests whole
			continue
		}
		if len(sources[file]) == 0 {
			t.Errorf("no suite runs %s: move it, or add it to lanes/suites.go", file)
			continue
		}
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range goTest.FindAllStringSubmatch(string(text), -1) {
			if !slices.ContainsFunc(sources[file], func(s source) bool { return s.(goTests).chooses(match[1]) }) {
				t.Errorf("no suite runs %s of %s: rename it, or add it to lanes/suites.go", match[1], file)
			}
		}
	}
}

func TestCIRunsEverySuite(t *testing.T) {
	t.Chdir("..")
	script, err := os.ReadFile(".ci/run")
	if err != nil {
		t.Fatal(err)
	}
	with := regexp.MustCompile(`(?m)^make test WITH='(.*?)'`).FindSubmatch(script)
	if with == nil {
		t.Fatal(".ci/run has no line that starts with make test WITH=")
	}
	dryRun := exec.Command("make", "--dry-run", "test", "WITH="+string(with[1]))
	dryRun.Env = []string{"PATH=" + os.Getenv("PATH")} // without the choices of a make that runs this test
	printed, err := outputOf(dryRun)
	if err != nil {
		t.Fatal(err)
	}
	command := string(regexp.MustCompile(`go run \./lanes .*`).Find(printed))
	for _, s := range allSuites() {
		if !slices.Contains(strings.Fields(command), s.name) {
			t.Errorf("CI leaves out the suite %s: it runs %q", s.name, command)
		}
	}
}

// sourcesByFile returns the sources that build or run each file of tests.
func sourcesByFile(t *testing.T) map[string][]source {
	sources := map[string][]source{}
	for _, s := range allSuites() {
		for _, file := range filesOf(t, s.source) {
			sources[file] = append(sources[file], s.source)
		}
	}
	return sources
}

func filesOf(t *testing.T, s source) (files []string) {
	switch s := s.(type) {
	case pytests:
		jobs, err := s.jobs("")
		if err != nil {
			t.Fatal(err)
		}
		for _, j := range jobs {
			files = append(files, j.name)
		}
	case goTests:
		packages, err := s.chosenPackages()
		if err != nil {
			t.Fatal(err)
		}
		const format = `{{$in := slice .ImportPath (len .Module.Path)}}{{range .TestGoFiles}}.{{$in}}/{{.}} {{end}}{{range .XTestGoFiles}}.{{$in}}/{{.}} {{end}}`
		listed, err := s.build("list", append([]string{"-f", format}, packages...)...)
		if err != nil {
			t.Fatal(err)
		}
		for file := range strings.FieldsSeq(string(listed)) {
			files = append(files, path.Clean(file))
		}
	}
	return files
}

// testFiles returns every file of tests in the repository, whatever its build tags.
func testFiles(t *testing.T) (files []string) {
	err := fs.WalkDir(os.DirFS("."), ".", func(file string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		isHidden := file != "." && strings.HasPrefix(entry.Name(), ".")
		isOutput := slices.Contains([]string{"bin", "dist", "out"}, file)
		if entry.IsDir() && (isHidden || isOutput || entry.Name() == "testdata") {
			return fs.SkipDir
		}
		if testFile.MatchString(file) {
			files = append(files, file)
		}
		return nil
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d files of tests: %v", len(files), err)
	}
	return files
}
