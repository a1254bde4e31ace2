package fanout

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// TestStories runs the files in testdata. A row is written 7@3: its key and its version. After every command
// each node is held to its frontier and its positions, so -rewrite cannot hide a hole.
//
//	start NODE...          start nodes, of which those named relay-... keep logs
//	import RELAY KEY...    publish a new version of some rows, and have a relay import them in one block
//	refetch RELAY KEY...   have a relay import the newest version of some rows
//	refill RELAY KEY...    like import, but the rows come in no block
//	follow FROM TO         begin a session, and run it until the receiver lacks nothing
//	run FROM TO            run a session that has begun
//	cut NODE               end a node's sessions
//	trim RELAY KEPT        leave a log only so many entries
//	save NODE              note a node's memory
//	restart NODE           start it again with the rows that it had then
//	roll-back NODE         put all of its memory back
//	lose NODE KEY          have it discard a damaged row
//	show NODE              print its rows
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var lines []string
		r := newRegion(noBug, func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) }, t.Errorf)
		saved := map[*node]*node{}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			lines = nil
			for _, line := range append([]string{d.Cmd + " " + joined(d.CmdArgs)}, strings.Split(d.Input, "\n")...) {
				if words := strings.Fields(line); len(words) > 0 && !r.tell(words[0], words[1:], saved) {
					d.Fatalf(t, "there is no command %q", words[0])
				}
				for _, n := range r.nodes {
					r.check(n)
				}
			}
			return cmp.Or(strings.Join(lines, "\n"), "ok")
		})
	})
}

func joined(arguments []datadriven.CmdArg) (words string) {
	for _, argument := range arguments {
		words += " " + argument.Key
	}
	return words
}

// tell carries out one command, if there is such.
func (r *region) tell(command string, words []string, saved map[*node]*node) bool {
	var nodes []*node
	var numbers []int
	for _, word := range words {
		if number, err := strconv.Atoi(word); err == nil {
			numbers = append(numbers, number)
		} else if i := slices.IndexFunc(r.nodes, func(n *node) bool { return n.name == word }); i >= 0 {
			nodes = append(nodes, r.nodes[i])
		} else {
			nodes = append(nodes, r.add(word, strings.HasPrefix(word, "relay")))
		}
	}
	n := nodes[0]
	switch command {
	case "start":
	case "import", "refill":
		r.publish(numbers...)
		r.fetch(n, command == "import", numbers...)
	case "refetch":
		r.fetch(n, true, numbers...)
	case "follow":
		if r.subscribe(n, nodes[1]) {
			r.say("%s resumes at %s", nodes[1].name, n.name)
		}
		fallthrough
	case "run":
		r.drain(r.session(n, nodes[1]))
	case "cut":
		r.isolate(n)
	case "trim":
		r.trim(n, numbers[0])
	case "save":
		saved[n] = n.snapshot()
	case "restart":
		r.restart(n, saved[n])
	case "roll-back":
		r.rollBack(n, saved[n])
	case "lose":
		r.lose(n, numbers[0])
	case "show":
		r.say("%s has %s, and frontier %d", n.name, n.rows, n.frontier)
	default:
		return false
	}
	return true
}
