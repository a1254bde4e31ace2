package e2e

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"github.com/larkfeed/freshet/internal/trust"
)

// awaitStatus waits until what `freshet status` prints matches a pattern.
func (c cluster) awaitStatus(pattern string) {
	c.t.Helper()
	c.await(func() error {
		output, err := exec.CommandContext(c.ctx, binary, "status", "--config", c.ConfigPath, "--tls", c.Credentials(trust.Monitor)).CombinedOutput()
		if !regexp.MustCompile(pattern).Match(output) {
			return fmt.Errorf("the status does not match %q (%v):\n%s", pattern, err, output)
		}
		return nil
	})
}

func TestStatusNamesALeaderThatIsCutOffFromTheRegions(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	c.awaitStatus(`origin-1 +\S+ +up +\d`)
	c.SetCut("europe", c.Origins[:1], true)
	c.awaitStatus(`(?s)origin-1 +\S+ +cut off.*WARNING origin-1: hears no relay of europe`)
	c.SetCut("europe", c.Origins[:1], false)
	c.awaitStatus("All is well")
}
