//go:build safetensors

package e2e

import (
	"os/exec"
	"testing"

	"github.com/larkfeed/freshet/internal/network/trust"
)

func TestTheRealSafetensorsLibraryWritesWhatIsImportedAndReadsWhatIsExported(t *testing.T) {
	c := start(t, smallest())
	script := exec.CommandContext(c.ctx, "../.venv/bin/python", "testdata/round_trip.py", binary, c.ConfigPath, c.Hosts[0].Address, t.TempDir())
	script.Env = append(script.Environ(), "FRESHET_TLS="+c.Credentials(trust.Operator))
	if output, err := script.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}
