package wal

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// backUpByLinks does what `cp -al` does, and returns a check that no file of the backup has changed since.
func backUpByLinks(t *testing.T, live string) (checkUnchanged func()) {
	backup, before := t.TempDir(), map[string][]byte{}
	entries, err := os.ReadDir(live)
	for _, entry := range entries {
		path := filepath.Join(backup, entry.Name())
		linkErr := os.Link(filepath.Join(live, entry.Name()), path)
		contents, readErr := os.ReadFile(path)
		before[path], err = contents, errors.Join(err, linkErr, readErr)
	}
	if err != nil {
		t.Fatal(err)
	}
	return func() {
		for path, want := range before {
			if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
				t.Errorf("the backup's %s has changed (%v)", filepath.Base(path), err)
			}
		}
	}
}

// Backups are taken of a running log, with its spares and its unfinished segment, and of a stopped one.
func TestABackupByHardLinksIsNotWrittenOver(t *testing.T) {
	live := t.TempDir()
	folder, err := disk.OS(live)
	if err != nil {
		t.Fatal(err)
	}
	log, _ := open(t, folder)
	var n uint64
	for round := range 12 {
		for i := range 12 + round {
			n++
			if err := step(log, n); err != nil {
				t.Fatal(err)
			}
			if round%4 == 0 && i == 5 {
				defer backUpByLinks(t, live)()
			}
		}
		segment, err := log.Rotate()
		if err := errors.Join(err, log.Trim(segment-1)); err != nil {
			t.Fatal(err)
		}
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	defer backUpByLinks(t, live)()
	log, contents := open(t, folder)
	if err := errors.Join(contents.Damage, step(log, n+1), log.Close()); err != nil {
		t.Fatal(err)
	}
}
