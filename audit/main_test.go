//go:build linux

package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAResumedListKeepsEachFailureAndPlaysWhatHasNoVerdict(t *testing.T) {
	out := t.TempDir()
	for folder, status := range map[string]string{"power-7-1": "1", "power-7-2": "0", "thin-7-1": "0", "sick-7-1": "2", "restore-host-7-1": "0", "idle-70-1": "0"} {
		must(os.Mkdir(filepath.Join(out, folder), 0o755))
		must(os.WriteFile(filepath.Join(out, folder, "report.txt"), []byte("== a run\nexit "+status+" after 150 s, on 1.6 cores\n"), 0o644))
	}
	for name, want := range map[string]int{"power": broken, "thin": held, "sick": unusable, "restore": unusable, "idle": unusable} {
		if status, found := earlierVerdict(scenario{name: name}, 7, out); found != (want != unusable) || found && status != want {
			t.Errorf("%s: got %d and %t", name, status, found)
		}
	}
}
