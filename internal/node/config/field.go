package config

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// field is a place in the file, present or not. Walking the document by hand,
// where decoding into structs would do, lets every error name its line and field.
type field struct {
	path    string
	line    int        // of the field, or of its parent if it is absent
	node    *yaml.Node // nil if absent
	mistake *error     // the document's first; later ones tend to follow from it
}

func (f field) fail(format string, arguments ...any) {
	if *f.mistake != nil {
		return
	}
	place := fmt.Sprintf("line %d", f.line)
	if f.path != "" {
		place += ": " + f.path
	}
	*f.mistake = fmt.Errorf("%s: %w", place, fmt.Errorf(format, arguments...))
}

func (f field) present() bool { return f.node != nil }

// child is the only way to a value of the file, so its rule holds for every setting: what is written has a value.
// A template's unset variable leaves a key with none. If that passed for a key that was left out, it would remove a budget or a guard.
func (f field) child(path string, node *yaml.Node) field {
	child := field{path: strings.TrimPrefix(f.path+path, "."), line: f.line, mistake: f.mistake}
	if node == nil {
		return child
	}
	child.line = node.Line
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	switch {
	case node.Tag == "!!null" || node.Kind == yaml.ScalarNode && strings.TrimSpace(node.Value) == "":
		child.fail("has no value: give it one, or remove it")
	case !strings.HasPrefix(node.ShortTag(), "!!"):
		child.fail("has the tag %s, which nothing has expanded: put the value in its place", node.Tag)
	default:
		child.node = node
	}
	return child
}

// section checks that f holds no keys but the known ones, and returns a field for each.
func (f field) section(known ...string) map[string]field {
	fields := make(map[string]field, len(known))
	for _, key := range known {
		fields[key] = f.child("."+key, nil)
	}
	if f.present() {
		f.fill(fields, known, map[*yaml.Node]bool{}, map[string]bool{})
	}
	return fields
}

// fill adds the keys of f, and then those of the sections that it merges with `<<: *name`. As in YAML, the first to give a key wins.
func (f field) fill(fields map[string]field, known []string, visited map[*yaml.Node]bool, given map[string]bool) {
	if !f.present() || f.node.Kind != yaml.MappingNode {
		f.fail("expected lines of KEY: VALUE, where KEY is %s", oneOf(known))
		return
	}
	if visited[f.node] {
		return
	}
	visited[f.node] = true
	overridden := maps.Clone(given)
	var merged []*yaml.Node
	for pair := range slices.Chunk(f.node.Content, 2) {
		key := pair[0].Value
		earlier, isKnown := fields[key]
		switch {
		case key == "<<" && pair[1].Kind == yaml.SequenceNode:
			merged = append(merged, pair[1].Content...)
		case key == "<<":
			merged = append(merged, pair[1])
		case f.path == "" && strings.HasPrefix(key, "x-"):
			// As in Compose files, these hold what other sections merge.
		case !isKnown:
			f.child("."+key, pair[0]).fail("unknown field: use %s", oneOf(known))
		case overridden[key]:
		case earlier.present():
			f.child("."+key, pair[0]).fail("already set on line %d: remove one", earlier.line)
		default:
			fields[key], given[key] = f.child("."+key, pair[1]), true
		}
	}
	for _, node := range merged {
		f.child("", node).fill(fields, known, visited, given)
	}
}

// list returns the items of f, which must number at least least for the reason given.
func (f field) list(least int, reason string) []field {
	var items []field
	if f.present() && f.node.Kind != yaml.SequenceNode {
		f.fail("expected a list: begin each item with a dash")
	} else if f.present() && *f.mistake == nil {
		for i, node := range f.node.Content {
			items = append(items, f.child(fmt.Sprintf("[%d]", i), node))
		}
	}
	if len(items) < least {
		f.fail("%d listed: list at least %d, %s", len(items), least, reason)
	}
	return items
}

func optional[T any](f field, fallback T, parse func(string) (T, error)) T {
	if !f.present() {
		return fallback
	}
	if f.node.Kind != yaml.ScalarNode {
		f.fail("expected a single value, not a list or a section")
		return fallback
	}
	value, err := parse(f.node.Value)
	if err != nil {
		f.fail("%w", err)
		return fallback
	}
	return value
}

func required[T any](f field, example string, parse func(string) (T, error)) T {
	if !f.present() {
		f.fail("missing: set it, for example to %s", example)
	}
	var zero T
	return optional(f, zero, parse)
}

// firstUses remembers which field first used each value that must be unique.
type firstUses map[string]field

func (c firstUses) add(f field, value string) string {
	if earlier, taken := c[value]; taken {
		f.fail("%q is already used by %s on line %d: choose another", value, earlier.path, earlier.line)
	}
	c[value] = f
	return value
}
