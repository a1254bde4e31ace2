package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// buildWithTheLastProtocol returns this version's command, but with the number of the feed protocol before its own.
func buildWithTheLastProtocol(t *testing.T) string {
	folder := t.TempDir()
	changed, overlay, program := filepath.Join(folder, "hello.go"), filepath.Join(folder, "overlay.json"), filepath.Join(folder, "freshet")
	const source = "../internal/network/link/hello.go"
	text, err := os.ReadFile(source)
	declaration := fmt.Appendf(nil, "const Protocol = %d", link.Protocol)
	if err != nil || !bytes.Contains(text, declaration) {
		t.Fatalf("found no %q in %s: %v", declaration, source, err)
	}
	text = bytes.Replace(text, declaration, fmt.Appendf(nil, "%s - 1", declaration), 1)
	replacements, err := json.Marshal(map[string]map[string]string{"Replace": {source: changed}})
	if err := cmp.Or(err, os.WriteFile(changed, text, 0o600), os.WriteFile(overlay, replacements, 0o600)); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("go", "build", "-overlay", overlay, "-o", program, "../cmd/freshet").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return program
}

// This follows docs/upgrade.md, "Upgrade when a protocol has changed". The relays do not serve, so readers depend on their lists of hosts.
func TestANewReaderFindsAHostThroughoutAnUpgrade(t *testing.T) {
	plan := smallest()
	plan.Dedicated, plan.Binary = true, filepath.Join(t.TempDir(), "freshet")
	plan.Copies = 2
	if err := os.Symlink(buildWithTheLastProtocol(t), plan.Binary); err != nil {
		t.Fatal(err)
	}
	c := start(t, plan)
	trainer, ids := newTrainer(c.publisher("trainer")), []uint64{7}
	c.publishUsers(trainer, 1, ids, nil)
	c.awaitEqual(trainer)

	relays := c.Relays["europe"]
	expectANewReaderServed := func() {
		t.Helper()
		c.must(c.passesWithin(10*time.Second, func() error {
			reader, err := client.NewReader(c.ctx, local.Addresses(relays), c.As(trust.Reader))
			if err != nil {
				return err
			}
			defer reader.Close()
			_, err = reader.Lookup(c.ctx, "users", ids)
			return err
		}))
	}
	upgrade := func(nodes ...*local.Process) {
		t.Helper()
		for _, node := range nodes {
			c.must(node.Stop())
		}
		c.startAll(nodes...)
		expectANewReaderServed()
	}
	c.must(cmp.Or(os.Remove(plan.Binary), os.Symlink(binary, plan.Binary)))
	upgrade(c.Origins...)
	upgrade(relays[0])
	c.resume()
	c.awaitReadyz(relays[0])
	expectANewReaderServed()
	c.publishUsers(trainer, 2, ids, nil)
	for _, host := range c.Hosts {
		upgrade(host)
		c.awaitReadyz(host)
	}
	upgrade(relays[1])
	c.awaitEqual(trainer)
	c.expectNothingToRepair()
}
