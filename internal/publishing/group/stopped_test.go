package group_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// unwatched loads the image of a watcher.
type unwatched struct{ *ledger.Ledger }

func (u unwatched) Load(now time.Duration, r io.Reader) error {
	if err := binary.Read(r, binary.LittleEndian, &place{}); err != nil {
		return err
	}
	return u.Ledger.Load(now, r)
}

// The first member was deposed with a publish that no other has. The others then lose power in the midst of publishes.
func TestOfStoppedMembersTheOneThatAnElectionWouldChooseIsRead(t *testing.T) {
	w := newWorld(*from, 3, 1)
	w.checkpointBytes = 4 << 10
	r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
	w.rescues, w.calm = r, true
	var members []*group.Stopped
	if err := w.play(func() {
		for _, m := range w.machines {
			m.start()
		}
		r.awaitWhole()
		deposed := w.leader(0)
		w.isolate(deposed, time.Minute)
		r.send(deposed.process)
		w.run(500 * time.Millisecond)
		deposed.keepDown()
		w.calm = false
		r.publish()
		w.run(20 * time.Second)
		for _, m := range w.machines {
			folder := m.folder.Crash(w.random)
			log, err := wal.ReadStopped(folder)
			if err != nil || log.Damage != nil {
				t.Fatal(err, log)
			}
			member, err := group.FindStopped(folder, log, 0, ledger.IsAfterRestart)
			if err != nil {
				t.Fatal(err)
			}
			members = append(members, member)
		}
	}); err != nil {
		t.Fatal(err)
	}
	best := slices.MaxFunc(members, (*group.Stopped).Compare)
	if !best.Covers(members[0]) || !best.Covers(members[1]) || !best.Covers(members[2]) || members[0].Covers(best) {
		t.Error("the newest log is not known to cover the others")
	}
	node := exporter.New(exporter.Options{Options: replica.Options{Self: replica.Identity{Role: replica.Origin}, Partitions: w.shape.Partitions, Target: time.Minute}})
	defer node.Close()
	rows := ledger.New(node, w.shape, 0)
	state, err := best.Load(0, unwatched{rows})
	if err == nil {
		err = rows.QuarantineIn(0, state, disk.NewMemory(), disk.Identity{}, "id")
	}
	if err != nil || r.counts["acknowledged"] == 0 {
		t.Fatalf("%d rows were acknowledged: %v", r.counts["acknowledged"], err)
	}
	for i, sent := range r.writes {
		rows.View().Read(table, []row.Key{table.Key(sent.id)}, func(_ int, found row.Row) {
			if has := bytes.Equal(found.Value, sent.value); i == 0 && has || sent.acknowledged && sent.later == nil && !has {
				t.Errorf("write %d, acknowledged %v, was read: %v", i, sent.acknowledged, has)
			}
		})
	}
}
