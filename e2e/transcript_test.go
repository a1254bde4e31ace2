package e2e

import (
	"bufio"
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/node/config"
)

// inTurn runs a test's scripts there and then. In parallel they would queue behind
// every other test, and their cluster would take its share of the cores all that time.
type inTurn struct{ *testing.T }

func (inTurn) Parallel()     {}
func (inTurn) Verbose() bool { return testing.Verbose() }

func (t inTurn) Run(name string, script func(testscript.T)) {
	t.T.Run(name, func(t *testing.T) { script(inTurn{t}) })
}

// transcripts runs the sessions at a terminal that match a pattern in testdata.
func transcripts(t *testing.T, pattern string, variables ...string) {
	files, err := filepath.Glob(filepath.Join("testdata", pattern))
	if err != nil {
		t.Fatal(err)
	}
	example, err := filepath.Abs("../examples/freshet.yaml")
	if err != nil {
		t.Fatal(err)
	}
	testscript.RunT(inTurn{t}, testscript.Params{Files: files, Deadline: time.Now().Add(testTimeout), Setup: func(env *testscript.Env) error {
		env.Setenv("PATH", filepath.Dir(binary)+string(os.PathListSeparator)+env.Getenv("PATH"))
		env.Setenv("EXAMPLE", example)
		env.Vars = append(env.Vars, variables...)
		return nil
	}})
}

func TestCommandsWithoutACluster(t *testing.T) { transcripts(t, "alone-*.txtar") }

func TestCommandsOnACluster(t *testing.T) {
	plan := smallest()
	plan.Shards, plan.TLS = 2, false // TestCommandsUnderTLS has the rest
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	row := client.Encode(nil, client.FP32, []float32{0.5, -1, 2, 0.25})
	c.must(trainer.publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: row}))
	c.awaitEqualOn(trainer, c.Serving("europe"))
	transcripts(t, "cluster-*.txtar", "CONFIG="+c.ConfigPath,
		"ORIGIN="+c.Origins[0].Address, "RELAY="+c.Relays["europe"][0].Address, "HOST="+c.Hosts[0].Address, "HOST_DATA="+c.Hosts[0].Data)
}

func TestAForeignDataFolderIsRefusedAndLeftAlone(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.step(c.ctx))
	c.Stop()
	text, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	other := filepath.Join(t.TempDir(), "other.yaml")
	c.must(os.WriteFile(other, bytes.Replace(text, []byte("cluster: e2e"), []byte("cluster: other"), 1), 0o600))

	origin, relay := c.Origins[0], c.Relays["europe"][0]
	for _, test := range []struct{ role, config, name, data, owner string }{
		{"origin", c.ConfigPath, "origin-2", origin.Data, origin.Name},
		{"origin", other, origin.Name, origin.Data, "e2e"},
		{"origin", c.ConfigPath, origin.Name, relay.Data, relay.Name},
		{"relay", other, relay.Name, relay.Data, "e2e"},
		{"relay", c.ConfigPath, relay.Name, c.Hosts[0].Data, "host"},
	} {
		output, err := exec.CommandContext(c.ctx, binary, test.role, "--config", test.config, "--name", test.name, "--data", test.data).CombinedOutput()
		if err == nil || !regexp.MustCompile("belongs to .*"+test.owner).Match(output) {
			t.Errorf("%+v: %v: %s", test, err, output)
		}
	}
	for _, process := range c.Processes() {
		c.must(process.Start())
	}
	c.awaitEqualOn(trainer, c.Serving("europe"))
}

func TestTheDemoShowsRowsFlowing(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	demo := exec.CommandContext(t.Context(), binary, "demo", "--duration", "15s")
	demo.Env = append(os.Environ(), "TMPDIR="+folder)
	output, err := demo.CombinedOutput()
	if err != nil || !strings.Contains(string(output), "Summary") {
		t.Errorf("%v:\n%s", err, output)
	}
	if left, _ := os.ReadDir(folder); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
}

func TestTheDemoCleansUpWhenInterrupted(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	demo := exec.CommandContext(t.Context(), binary, "demo")
	demo.Env = append(os.Environ(), "TMPDIR="+folder)
	output, err := demo.StdoutPipe()
	if err == nil {
		err = demo.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.HasPrefix(lines.Text(), "Loading"); {
	}
	files, _ := filepath.Glob(filepath.Join(folder, "*", "freshet.yaml"))
	cluster, err := config.Load(strings.Join(files, ""))
	if err := errors.Join(err, demo.Process.Signal(os.Interrupt), demo.Wait()); err != nil {
		t.Fatal(err)
	}
	if left, _ := os.ReadDir(folder); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
	if _, err := client.Status(t.Context(), config.Addresses(cluster.Origin.Nodes)); err == nil {
		t.Error("the demo left its origin running")
	}
}
