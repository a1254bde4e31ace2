package e2e

import (
	"bufio"
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

func TestTheDemoOutlivesAnOperatorsCommandsAndSlips(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	// Under the race detector the demo needs over three cores, and with fewer its trainer never catches up.
	demo := exec.CommandContext(ctx, plainBinary, "demo", "--port", "0")
	demo.Env, demo.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), os.Stderr
	output, err := demo.StdoutPipe()
	check(err)
	check(demo.Start())
	lines := bufio.NewScanner(output)
	see := func(pattern string) []string {
		t.Helper()
		for wanted := regexp.MustCompile(pattern); lines.Scan(); {
			if found := wanted.FindStringSubmatch(lines.Text()); found != nil {
				return found
			}
		}
		t.Fatalf("the demo ended (%v) before it showed %q", demo.Wait(), pattern)
		return nil
	}
	file := filepath.Join(see(`^Started .* in (\S+)$`)[1], "freshet.yaml")
	page := see(`^The status page is at (\S+)`)[1]
	see("the trainer publishes")
	for _, command := range [][]string{
		{"release", "create", "v2"}, {"release", "complete", "v2", "--force"}, {"release", "promote", "v2", "--when-ready"},
	} {
		if said, err := exec.CommandContext(ctx, binary, append(command, "--config", file)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", command, err, said)
		}
	}
	see("^After")
	see("^After")
	see("the trainer publishes")

	check(os.WriteFile(file, []byte("budget: 2 megabits\n"), 0o600))
	see("^After")
	for _, position := range []string{"off", "on"} {
		answer, err := http.Post(page+"demo/europe-relay-1/"+position, "", nil)
		check(err)
		check(answer.Body.Close())
		if answer.StatusCode != http.StatusOK {
			t.Fatal(answer.Status)
		}
	}
	see("stopped by itself.*budget")
	see("the trainer publishes")
	check(demo.Process.Signal(os.Interrupt))
	check(demo.Wait())
}
