//go:build safetensors

package e2e

import (
	"os/exec"
	"testing"
)

func TestTheRealSafetensorsLibraryWritesWhatIsImportedAndReadsWhatIsExported(t *testing.T) {
	c := start(t, smallest())
	script := exec.CommandContext(c.ctx, "../.venv/bin/python", "testdata/round_trip.py", binary, c.ConfigPath, c.Hosts[0].Address, t.TempDir())
	if output, err := script.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}
