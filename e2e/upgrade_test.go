package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// buildWithTheLastProtocol returns this release's command, but with the number of the feed protocol before its own.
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

// The guide has origin nodes upgraded first, then relays, then hosts, and says that no lookup fails.
func TestANewReaderFindsHostsThatAreNotUpgradedYet(t *testing.T) {
	if knownbug.StillFails(t, "a new reader fails, though .* serves") {
		return
	}
	plan := smallest()
	plan.Dedicated, plan.Binary = true, filepath.Join(t.TempDir(), "freshet")
	if err := os.Symlink(buildWithTheLastProtocol(t), plan.Binary); err != nil {
		t.Fatal(err)
	}
	c := start(t, plan)
	trainer, ids := newTrainer(c.publisher("trainer")), []uint64{7}
	c.publishUsers(trainer, 1, ids, nil)
	c.awaitEqual(trainer)

	c.must(cmp.Or(os.Remove(plan.Binary), os.Symlink(binary, plan.Binary)))
	for _, node := range slices.Concat(c.Origins, c.Relays["europe"]) {
		c.must(cmp.Or(node.Stop(), node.Start()))
	}
	var reader *client.Reader
	c.await(func() (err error) {
		reader, err = client.NewReader(c.ctx, local.Addresses(c.Relays["europe"]), c.As(trust.Reader))
		return err
	})
	defer reader.Close()
	err := c.passesWithin(10*time.Second, func() error {
		_, err := reader.Lookup(c.ctx, "users", ids)
		return err
	})
	if err != nil {
		c.awaitUsers(c.Hosts[0], ids)
		t.Errorf("a new reader fails, though %s serves: %v", c.Hosts[0].Name, err)
	}
}
