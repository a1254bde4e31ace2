//go:build torch

package e2e

import (
	"path/filepath"
	"testing"
)

func TestTheReadmesPythonRunsOnTheGuidesCluster(t *testing.T) {
	g := followTheGuide(t)
	python, err := filepath.Abs("../.venv/bin/python")
	if err != nil {
		t.Fatal(err)
	}
	script, err := filepath.Abs("testdata/readme.py")
	if err != nil {
		t.Fatal(err)
	}
	trainer, ranker := g.readme("python")
	g.run(g.command(python, script, g.write("trainer.py", trainer), g.write("ranker.py", ranker)))
}
