package e2e

import (
	"testing"
)

func TestStatusNamesALeaderThatIsCutOffFromTheRegions(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	c.awaitStatus(`origin-1 +\S+ +up +\d`)
	c.SetCut("europe", c.Origins[:1], true)
	c.awaitStatus(`(?s)origin-1 +\S+ +cut off.*WARNING origin-1: hears no relay of europe`)
	c.SetCut("europe", c.Origins[:1], false)
	c.awaitStatus("All is well")
	c.SetCut("europe", c.Origins, true)
	c.awaitStatus("CRITICAL europe: no relay is reporting")
}
