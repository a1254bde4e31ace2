// Package knownbug marks a test as expected to fail, for as long as the bug that it shows is open.
//
//	func TestSomething(t *testing.T) {
//		if knownbug.StillFails(t, "what the failure says") {
//			return
//		}
//		...
//
// The test still runs, in a process of its own. It counts as passed only if it fails there, and in the expected way.
// So whoever fixes the bug has to remove the mark, and the bug's entry in docs/known-issues.md.
// With KNOWN_BUGS=show in the environment, marked tests run and fail like any other.
package knownbug

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// With KNOWN_BUGS=show, a marked test shows its failure like any other. It is off by default because CI would then fail. Turn it on
// to work on an open bug. Nothing was measured. Each such bug's file in journal/ names its test.
const variable = "KNOWN_BUGS"

// StillFails must be the first call of a top-level test. It runs that test in another process, and fails it
// unless it fails there with output that the regular expression symptom matches. It then returns true,
// and the caller must return. In the other process it returns false, so that the test's body runs.
func StillFails(t *testing.T, symptom string) bool {
	t.Helper()
	if os.Getenv(variable) == "show" {
		return false
	}
	t.Parallel()
	child := exec.Command(os.Args[0], arguments(t)...)
	child.Env = append(os.Environ(), variable+"=show")
	output, err := child.CombinedOutput()
	switch {
	case strings.Contains(string(output), "--- SKIP: "+t.Name()+" ("):
		t.Skipf("this machine cannot run it:\n%s", output)
	case err == nil:
		t.Errorf("it passes. If its bug is fixed, remove the mark, and the bug from docs/known-issues.md:\n%s", output)
	case !strings.Contains(string(output), "--- FAIL: "+t.Name()+" (") || !regexp.MustCompile(symptom).Match(output):
		t.Errorf("it should fail with %q, but it ended otherwise (%v):\n%s", symptom, err, output)
	default:
		t.Logf("it fails, as expected:\n%s", indent(output))
	}
	return true
}

// arguments has the other process run only this test, with this process's own flags, such as -seeds, and its deadline.
func arguments(t *testing.T) []string {
	arguments := []string{"-test.v", "-test.run=^" + regexp.QuoteMeta(t.Name()) + "$"}
	if deadline, limited := t.Deadline(); limited {
		arguments = append(arguments, fmt.Sprintf("-test.timeout=%v", time.Until(deadline)))
	}
	flag.Visit(func(given *flag.Flag) {
		if !strings.HasPrefix(given.Name, "test.") {
			arguments = append(arguments, "-"+given.Name+"="+given.Value.String())
		}
	})
	return arguments
}

// indent keeps tools that read the output of tests from taking the other process's verdict for this one's.
func indent(output []byte) string {
	return "| " + strings.ReplaceAll(strings.TrimSpace(string(output)), "\n", "\n| ")
}
