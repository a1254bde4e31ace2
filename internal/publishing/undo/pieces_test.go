package undo

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// One sync of all that has gathered since the last checkpoint would hold up the Raft log, which is on the same disk.
func TestALogIsSyncedInPieces(t *testing.T) {
	const pieces = 3
	f, syncs := open(t, disk.NewMemory()), 0
	f.folder.Inject(func(operation disk.Operation, _ string) error {
		if operation == disk.Sync {
			syncs++
		}
		return nil
	})
	log := f.Log(0)
	log.Keep(0)
	for i := row.Version(0); f.queuedBytes.Load() < (pieces+1)*mostUnsyncedBytes; i++ {
		log.Begin(f.version, minute(1)+i, term)
		for key := range row.Key(1000) {
			log.Record(table, row.Row{Key: key, Version: minute(0), Value: make([]byte, table.Width())})
		}
		log.End()
		f.version = minute(1) + i
	}
	if f.Maintain(noon, 0); syncs < pieces {
		t.Errorf("%d MiB took %d syncs", (pieces+1)*mostUnsyncedBytes>>20, syncs)
	}
}
