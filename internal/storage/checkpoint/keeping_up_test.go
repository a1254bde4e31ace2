package checkpoint

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

var tower = row.NewTable("tower", row.FP32, 0)

func loggingRelay(t *testing.T, folder disk.FS) *relay {
	r := startRelay(t, folder)
	r.step()
	r.checkpoint(target)
	return r
}

// stepWithLayer brings the next version to the copy, with a layer that is full of that version's number.
func (r *relay) stepWithLayer(id uint64, size int) {
	layer := row.Row{Key: tower.Key(id), Version: r.version + 1, Value: bytes.Repeat([]byte{byte(r.version + 1)}, size)}
	r.origin.Merge(r.origin.Rows.Table(tower), layer, feed.Arrival{})
	r.step()
}

// stepWithBurst brings the next version to the copy, with 8 MB of new rows.
func (r *relay) stepWithBurst() {
	random := rand.NewChaCha8([32]byte{byte(r.version)})
	for id := range uint64(32 << 10) {
		value := make([]byte, items.Width())
		_, _ = random.Read(value)
		r.origin.Merge(r.origin.Rows.Table(items), row.Row{Key: items.Key(relayRows + id), Version: r.version + 1, Value: value}, feed.Arrival{})
	}
	r.step()
}

func TestALogGoesOnBesideLargeLayersAndSkipsTheirReplacedVersions(t *testing.T) {
	const size = 5 << 20
	folder := disk.NewMemory()
	r := loggingRelay(t, folder)
	before := r.Totals().BytesWritten
	for step := range uint64(6) {
		r.stepWithLayer(step%2, size)
	}
	r.WriteLogs(2 * target)
	if got := recovered(t, folder.Clone()); got != r.version {
		t.Fatalf("version %d of %d came back", got, r.version)
	}
	rows := start(t, folder.Clone(), owner).copy.Partition.Rows
	for id, version := range []row.Version{r.version - 1, r.version} {
		got := rows.Get(rows.Existing(tower), tower.Key(uint64(id)))
		if got.Version != version || !bytes.Equal(got.Value, bytes.Repeat([]byte{byte(version)}, size)) {
			t.Errorf("layer %d came back at version %d, and not %d", id, got.Version, version)
		}
	}
	if written := r.Totals().BytesWritten - before; written > 3*size {
		t.Errorf("%d bytes were written for two layers of %d", written, size)
	}
}

func TestALogThatEndsAmongTheBatchesOfOneWriteClaimsNoneOfThem(t *testing.T) {
	folder := disk.NewMemory()
	r := loggingRelay(t, folder)
	logged := r.version
	r.stepWithLayer(0, 1000)
	r.stepWithLayer(1, 1000)
	r.stepWithLayer(0, 1000)
	batches, _ := r.copy.TakeLog()
	if len(batches) < 3 {
		t.Fatalf("there are only %d batches", len(batches))
	}
	for i, batch := range batches {
		if got := recovered(t, folder.Clone()); got != logged {
			t.Fatalf("after %d of %d batches, version %d came back, and not %d", i, len(batches), got, logged)
		}
		if _, err := r.files[partition.BaseModel.Copy(0)].log.writer.append(pin([]Batch{batch})); err != nil {
			t.Fatal(err)
		}
	}
	if got := recovered(t, folder.Clone()); got != r.version {
		t.Errorf("version %d of %d came back", got, r.version)
	}
}

func TestABatchOfAnyLengthIsReadBack(t *testing.T) {
	folder := disk.NewMemory()
	r := loggingRelay(t, folder)
	f := r.files[partition.BaseModel.Copy(0)]
	var want, got []int
	for _, length := range []int{1, 12, 124, 236, 237, 1020, 1021, 1084, 2044, 5000, joinedBytes, 3 * joinedBytes} {
		payload := bytes.Repeat([]byte{1, 2, 3}, length)[:length]
		if _, err := f.log.writer.append(pin([]Batch{{payload[:length/3], payload[length/3:]}})); err != nil {
			t.Fatal(err)
		}
		want = append(want, length)
	}
	_, err := replayLog(folder, f.name, allocateFreely, func(batch []byte) error { got = append(got, len(batch)); return nil })
	if err != nil || len(got) < len(want) || !slices.Equal(got[len(got)-len(want):], want) {
		t.Errorf("batches of %v bytes were written, and %v were read (%v)", want, got, err)
	}
}

func TestALogOutlastsAStallOfItsDiskInSpareMemory(t *testing.T) {
	folder := disk.NewMemory()
	r := loggingRelay(t, folder)
	r.copy.Node.SetSpareMemory(12 << 20)
	for range 2 { // the second needs the room that the first has given back
		r.stepWithBurst()
		r.WriteLogs(2 * target)
		if got := recovered(t, folder.Clone()); got != r.version {
			t.Fatalf("version %d of %d came back", got, r.version)
		}
	}
	r.stepWithBurst()
	r.stepWithBurst()
	if _, complete := r.copy.TakeLog(); complete {
		t.Error("the changes took more than half of the spare memory")
	}
}

func TestALogThatWaitsForTheDiskHoldsUpNoRound(t *testing.T) {
	r := loggingRelay(t, disk.NewMemory())
	var begun []func()
	begin := func(write func()) { begun = append(begun, write) }
	r.WriteLogsWith(2*target, begin)
	r.WriteLogsWith(3*target, begin)
	if len(begun) != 1 {
		t.Fatalf("%d writes of one log are under way", len(begun))
	}
	begun[0]()
	if r.WriteLogsWith(4*target, begin); len(begun) != 2 {
		t.Error("the log was not written again")
	}
}

// readyCopy is a copy that serves.
type readyCopy struct{ Copy }

func (readyCopy) Ready(time.Duration) error { return nil }

func TestACheckpointFollowsAtOnceWhenALogStops(t *testing.T) {
	for _, duringCheckpoint := range []bool{false, true} {
		folder := disk.NewMemory()
		r := loggingRelay(t, folder)
		f, now := r.files[partition.BaseModel.Copy(0)], target
		f.copy = readyCopy{f.copy}
		stopLog := func() { r.duringSave = func() {}; r.copy.StopLog(); r.step(); r.WriteLogs(now) }
		if duringCheckpoint {
			r.step()
			r.duringSave, now = stopLog, now+targetsBetween*target
			r.SaveNext(now)
		} else {
			stopLog()
		}
		r.SaveNext(now + time.Second)
		if got := recovered(t, folder.Clone()); got != r.version {
			t.Errorf("a second after the stop (during a checkpoint: %v), version %d of %d came back", duringCheckpoint, got, r.version)
		}
	}
}

func TestLogsThatKeepStoppingGetNoMoreCheckpointsThanABusyPartition(t *testing.T) {
	var s schedule
	saves := 0
	for now := time.Duration(0); now < target; now += 100 * time.Millisecond {
		if s.urgency(now, target, standing{ready: true, changed: 1, held: 1000, logStopped: true}) >= 1 {
			s.attempted(now)
			saves++
		}
	}
	if saves < restsPerTarget || saves > 2*restsPerTarget {
		t.Errorf("%d checkpoints were written in a target", saves)
	}
}
