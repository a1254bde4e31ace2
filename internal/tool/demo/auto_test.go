package demo

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestTheSwitchForAutoLeavesTheUsersTablesAlone(t *testing.T) {
	const added = "\n  - {name: mine, format: fp16, dimension: 8, precision: exact}\n"
	path := filepath.Join(t.TempDir(), "freshet.yaml")
	err := errors.Join(os.WriteFile(path, []byte(settings("exact")+added), 0o600), editPrecision(path, "auto"))
	if text, _ := os.ReadFile(path); string(text) != settings("auto")+added {
		t.Errorf("%v:\n%s", err, text)
	}
}
