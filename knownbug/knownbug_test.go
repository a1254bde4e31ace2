package knownbug

import (
	"os"
	"os/exec"
	"testing"
)

// TestAMarkedTest ends as the environment says. By itself it fails as expected, and so passes.
func TestAMarkedTest(t *testing.T) {
	if StillFails(t, "a row is lost") {
		return
	}
	switch os.Getenv("ENDING") {
	case "fixed":
	case "another failure":
		t.Fatal("the disk is full")
	case "crash":
		os.Exit(3)
	default:
		t.Fatal("a row is lost")
	}
}

func TestOnlyTheExpectedFailureCountsAsPassed(t *testing.T) {
	for ending, passes := range map[string]bool{"the bug": true, "fixed": false, "another failure": false, "crash": false} {
		marked := exec.Command(os.Args[0], "-test.run=^TestAMarkedTest$")
		marked.Env = append(os.Environ(), "ENDING="+ending, variable+"=")
		if output, err := marked.CombinedOutput(); (err == nil) != passes {
			t.Errorf("with %s the marked test ended with %v:\n%s", ending, err, output)
		}
	}
}
