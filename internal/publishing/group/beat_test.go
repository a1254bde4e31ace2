package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestAGroupHasOneRoundOfHeartbeatsForEachBeatAndNoMessagesForCommits(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		const seconds = 10
		w.run(3 * time.Second)
		clear(w.counts)
		w.run(seconds * time.Second)
		if rate := w.counts["MsgHeartbeat"] / seconds; rate < 19 || rate > 21 {
			w.violate("two followers are sent %d heartbeats a second", rate)
		}
		if rate := w.counts["MsgReadIndexResp"] / seconds; rate != 6 {
			w.violate("two followers are confirmed %d times a second", rate)
		}
		// A message that overtakes an entry still leads to one, as many do here. With one for each commit they would be the majority.
		if empty, full := w.counts["empty MsgApp"], w.counts["MsgApp"]; empty > full/2 {
			w.violate("%d appends had entries, and %d had none", full, empty)
		}
	})
}

// readCountingDisk counts the bytes that are read from its files.
type readCountingDisk struct {
	disk.FS
	bytes *int
}

type readCountingFile struct {
	disk.File
	bytes *int
}

func (d readCountingDisk) Open(name string) (disk.File, error) {
	file, err := d.FS.Open(name)
	return readCountingFile{file, d.bytes}, err
}

func (f readCountingFile) ReadAt(into []byte, offset int64) (int, error) {
	*f.bytes += len(into)
	return f.File.ReadAt(into, offset)
}

func TestMembersThatReplayALongLogDoNotReadItAgainAtEveryCampaign(t *testing.T) {
	const entries, entryBytes = 52, 1 << 20
	w := newWorld(*from, 3, 1)
	w.checkpointBytes = 1 << 30
	if err := w.play(func() {
		w.begin()
		w.converge()
		leader := w.leader(0).process
		for range entries {
			const kindOfNotes = 3
			filler := append([]byte{kindOfNotes, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff}, make([]byte, entryBytes)...)
			if err := leader.node.Propose(leader.clock(), 0, filler, nil); err != nil {
				w.violate("%v", err)
			}
		}
		w.calm = false
		w.run(time.Second) // later entries record that those are committed
		var read int
		w.bug.wrapDisk = func(folder disk.FS) disk.FS { return readCountingDisk{folder, &read} }
		for _, m := range w.machines {
			m.stop(0)
		}
		w.run(0)
		for end := w.now + 3*time.Second; w.now < end; w.run(time.Millisecond) {
			for _, m := range w.machines {
				m.process.watchers[0].stall = 3 * time.Second
			}
		}
		// Each node has checked its log as it opened it, and has read the first 32 MiB to be replayed.
		if read > len(w.machines)*(entries+32)*entryBytes {
			w.violate("%d MiB have been read of three logs of %d", read>>20, entries)
		}
		w.converge()
	}); err != nil {
		t.Error(err)
	}
}
