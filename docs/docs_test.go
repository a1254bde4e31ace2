// Package docs checks that what the repository's documents point to is there.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("..")

// read returns the text of each file whose name has a suffix, apart from what the build makes.
func read(t *testing.T, suffix string) map[string]string {
	t.Helper()
	texts := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (name == "bin" || name == "out" || name != "." && entry.Name()[0] == '.') {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, suffix) {
			return err
		}
		text, err := fs.ReadFile(repository, name)
		texts[name] = string(text)
		return err
	})
	if err != nil || len(texts) == 0 {
		t.Fatalf("read %d files that end in %s: %v", len(texts), suffix, err)
	}
	return texts
}

// find returns the first group of each match.
func find(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

func links(text string) []string {
	code := regexp.MustCompile("(?s)```.*?```")
	return find(`\]\(([^):\s]+)\)`, code.ReplaceAllString(text, "")) // a colon means another site
}

// anchors returns the names that a browser gives to a document's headings.
func anchors(text string) (names []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range find(`(?m)^#+ (.*)`, text) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return names
}

func TestLinksLeadSomewhere(t *testing.T) {
	documents := read(t, ".md")
	for name, text := range documents {
		for _, link := range links(text) {
			file, anchor, _ := strings.Cut(link, "#")
			target := path.Join(path.Dir(name), file)
			if file == "" {
				target = name
			}
			if _, err := fs.Stat(repository, target); err != nil || anchor != "" && !slices.Contains(anchors(documents[target]), anchor) {
				t.Errorf("%s links to %s, which is not there", name, link)
			}
		}
	}
}

// Error messages, alerts and comments send their readers to pages too.
func TestSourcesNameOnlyPagesThatExist(t *testing.T) {
	documents := read(t, ".md")
	for _, suffix := range []string{".go", ".py", ".proto", ".yaml", ".tpl", ".sh", ".service"} {
		for name, source := range read(t, suffix) {
			for _, link := range find(`\b(docs/[a-z-]+\.md(?:#[\w-]+)?)`, source) {
				page, anchor, _ := strings.Cut(link, "#")
				if text, exists := documents[page]; !exists || anchor != "" && !slices.Contains(anchors(text), anchor) {
					t.Errorf("%s names %s, which is not there", name, link)
				}
			}
		}
	}
}

// The journal is left out: it also speaks of what has been removed.
func TestTheTestsThatDocumentsNameExist(t *testing.T) {
	var tests []string
	for _, source := range read(t, "_test.go") {
		tests = append(tests, find(`(?m)^func (\w+)`, source)...)
	}
	for name, text := range read(t, ".md") {
		for _, named := range find(`\b((?:Test|Benchmark|Fuzz)[A-Z]\w+)`, text) {
			if !strings.HasPrefix(name, "journal/") && !slices.ContainsFunc(tests, func(test string) bool { return strings.HasPrefix(test, named) }) {
				t.Errorf("%s names %s, but no test's name begins so", name, named)
			}
		}
	}
}

func TestTheJournalListsEveryEntry(t *testing.T) {
	documents := read(t, ".md")
	for _, folder := range []string{"journal", "journal/bugs"} {
		listed := append(links(documents[folder+"/README.md"]), "README.md")
		for name := range documents {
			if path.Dir(name) == folder && !slices.Contains(listed, path.Base(name)) {
				t.Errorf("%s/README.md does not list %s", folder, name)
			}
		}
	}
}

// A bug that the journal's index calls open has a known issue, which links to its file or shares a test with it.
func TestTheOpenBugsAreKnownIssues(t *testing.T) {
	documents := read(t, ".md")
	issues := documents["docs/known-issues.md"]
	for _, bug := range find(`(?m)\]\(([^)]+)\) \((?:open|fixed in part)\)$`, documents["journal/bugs/README.md"]) {
		tests := find("`((?:Test|test_)\\w+)`", documents["journal/bugs/"+bug])
		sharesATest := slices.ContainsFunc(tests, func(test string) bool { return strings.Contains(issues, "`"+test+"`") })
		if !sharesATest && !slices.Contains(links(issues), "../journal/bugs/"+bug) {
			t.Errorf("journal/bugs/README.md calls %s open, but no known issue links to it or names one of its tests: if it is fixed, remove the mark", bug)
		}
	}
}

// The first section of the known issues has a heading for each bug that loses data, gives a wrong answer or helps an attacker.
func TestTheReadmeNamesEverySeriousIssue(t *testing.T) {
	documents := read(t, ".md")
	_, serious, found := strings.Cut(documents["docs/known-issues.md"], "\n## Lost data, wrong answers and security holes\n")
	if !found {
		t.Fatal("docs/known-issues.md has no section for the serious issues")
	}
	serious, _, _ = strings.Cut(serious, "\n## ")
	for _, issue := range anchors(serious) {
		if link := "docs/known-issues.md#" + issue; !slices.Contains(links(documents["README.md"]), link) {
			t.Errorf("README.md must name this issue, and link to %s", link)
		}
	}
}

// An open bug has a test that is expected to fail, and the known issues name those tests.
// The fault model names the rest, which show faults that are outside the promises.
func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	var marked []string
	for name, source := range read(t, "_test.go") {
		if path.Dir(name) != "knownbug" {
			marked = append(marked, find(`(?m)^func (\w+)\(t \*testing.T\) \{\n\tif knownbug\.StillFails`, source)...)
		}
		if strings.Contains(source, `knownbug.StillFails(t, `+`"")`) {
			t.Errorf("%s expects a failure, but does not say which", name)
		}
	}
	for _, source := range read(t, ".py") {
		marked = append(marked, find(`(?s)mark\.xfail\(.*?\ndef (\w+)`, source)...)
	}
	issues := read(t, ".md")["docs/known-issues.md"]
	_, faultModel, _ := strings.Cut(read(t, ".md")["docs/guarantees.md"], "\n## Fault model\n")
	named := find("`((?:Test|test_)\\w+)`", issues+faultModel)
	for _, test := range marked {
		if !slices.Contains(named, test) {
			t.Errorf("%s is expected to fail: describe its bug in docs/known-issues.md", test)
		}
	}
	for _, test := range named {
		if !slices.Contains(marked, test) {
			t.Errorf("the known issues or the fault model name %s, but it is not expected to fail: if it is fixed, remove it there", test)
		}
	}
}
