package config

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

// everySetting gives each setting a value, with one key or item on a line. TestNoSettingIsMissingFromTheWalk keeps it complete.
func everySetting(t *testing.T) (lines []string) {
	t.Helper()
	text, err := os.ReadFile("testdata/every-setting.yaml")
	if err != nil {
		t.Fatal(err)
	}
	mustParse(t, text)
	return strings.Split(string(text), "\n")
}

// walk calls visit with each value of a document: settings, sections, lists and their items.
func walk(node *yaml.Node, path string, visit func(path string, value *yaml.Node)) {
	for i, value := range node.Content {
		inner := path + "[]"
		if node.Kind == yaml.MappingNode {
			if i%2 == 0 {
				continue
			}
			inner = strings.TrimPrefix(path+"."+node.Content[i-1].Value, ".")
		}
		visit(inner, value)
		walk(value, inner, visit)
	}
}

func documentOf(t *testing.T, lines []string) *yaml.Node {
	t.Helper()
	document, err := onlyDocument([]byte(strings.Join(lines, "\n")))
	if err != nil {
		t.Fatal(err)
	}
	return document.Content[0]
}

// parseWith parses the document with one value replaced.
func parseWith(t *testing.T, document, value *yaml.Node, replacement yaml.Node) error {
	t.Helper()
	original := *value
	*value = replacement
	defer func() { *value = original }()
	text, err := yaml.Marshal(document)
	if err != nil {
		t.Fatal(err)
	}
	_, err = Parse(text)
	return err
}

func TestNoSettingMayBeEmpty(t *testing.T) {
	lines := everySetting(t)
	document := documentOf(t, lines)
	walk(document, "", func(path string, value *yaml.Node) {
		if value.Kind != yaml.ScalarNode {
			if err := parseWith(t, document, value, yaml.Node{Kind: yaml.ScalarNode, Tag: "!!null"}); !strings.Contains(fmt.Sprint(err), "has no value") {
				t.Errorf("%s with nothing under it: %v", path, err)
			}
			return
		}
		line := lines[value.Line-1]
		for _, empty := range []string{"", "# unset", "~", "null", `""`, "' '", "${UNSET}", "!env UNSET", "[]", "{}", "<no value>"} {
			lines[value.Line-1] = line[:value.Column-1] + empty
			_, err := Parse([]byte(strings.Join(lines, "\n")))
			if want := fmt.Sprintf("line %d: %s: ", value.Line, path); !strings.HasPrefix(withoutIndexes(err), want) {
				t.Errorf("%q gives %v, and should begin with %q", lines[value.Line-1], err, want)
			}
		}
		lines[value.Line-1] = line
	})
}

func withoutIndexes(err error) string {
	return regexp.MustCompile(`\[\d+\]`).ReplaceAllString(fmt.Sprint(err), "[]")
}

// The parser lists a section's settings when it meets an unknown one. If this fails, add the new setting to the file.
func TestNoSettingIsMissingFromTheWalk(t *testing.T) {
	document := documentOf(t, everySetting(t))
	walked, sections := map[string]bool{}, map[string]*yaml.Node{"": document}
	walk(document, "", func(path string, value *yaml.Node) {
		walked[path] = true
		if value.Kind == yaml.MappingNode && !strings.HasPrefix(path, "models[].") { // a model's sections are read as the top's are
			sections[path+"."] = value
		}
	})
	for path, section := range sections {
		unknown := yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{{Kind: yaml.ScalarNode, Value: "unknown"}, {Kind: yaml.ScalarNode, Value: "1"}}}
		_, known, _ := strings.Cut(fmt.Sprint(parseWith(t, document, section, unknown)), "unknown field: use ")
		for _, key := range regexp.MustCompile(`, | or `).Split(known, -1) {
			if !walked[path+key] {
				t.Errorf("testdata/every-setting.yaml lacks %s%s", path, key)
			}
		}
	}
}

func TestAReloadKeepsABudgetAndAGuardThatHaveLostTheirValues(t *testing.T) {
	text := strings.Join(everySetting(t), "\n")
	path := filepath.Join(t.TempDir(), "freshet.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	watcher, err := Watch(path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for _, value := range []string{"50Mbps", "12.5"} {
		watcher.reload([]byte(strings.Replace(text, value, "", 1)), func(*Config) {})
		if c := watcher.Current(); c.Origin.Egress != 50e6 || c.Tables[0].Limits.Guards.MaxNorm != 12.5 || watcher.Refusal() == nil {
			t.Errorf("without %s: egress %s, %s, refusal %v", value, c.Origin.Egress, c.Tables[0].Limits, watcher.Refusal())
		}
	}
	watcher.reload([]byte(strings.Replace(text, "50Mbps", "off", 1)), func(*Config) {})
	if egress := watcher.Current().Origin.Egress; egress != 0 || watcher.Refusal() != nil {
		t.Errorf("with `egress: off`: egress %s, refusal %v", egress, watcher.Refusal())
	}
}
