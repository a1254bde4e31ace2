package checkpoint

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// relay is a cache of one copy, which a feed keeps up to date with coded blocks.
// Each version changes one weight in every tenth row.
type relay struct {
	node
	t       *testing.T
	version row.Version
	origin  *feed.Partition
	deliver func()
	// duringSave runs before each write of a checkpoint.
	duringSave func()
}

// relayRows make a checkpoint of several chunks.
const relayRows = 600

// stateAt returns a row as of a version.
func stateAt(id uint64, version row.Version) row.Row {
	r := row.Row{Key: items.Key(id), Version: 1, Value: bytes.Repeat([]byte{0x2e}, items.Width())}
	for changed := row.Version(2); changed <= version; changed++ {
		if id%10 == uint64(changed)%10 {
			r.Version = changed
			r.Value[0]++
		}
	}
	return r
}

type stirredCopy struct {
	writableCopy
	relay *relay
}

func (c stirredCopy) Save(to io.Writer) (row.Version, error) {
	return c.Copy.Save(writerFunc(func(p []byte) (int, error) {
		c.relay.duringSave()
		return to.Write(p)
	}))
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func startRelay(t *testing.T, folder disk.FS) *relay {
	r := &relay{node: start(t, folder, owner), t: t, duringSave: func() {}}
	r.files[partition.BaseModel.Copy(0)].copy = stirredCopy{r.copy, r}
	r.ResumeLogs()

	r.origin = feed.NewPartition(rowset.New(), frontier.NewTimeline(time.Second), priority.NewPlanner(target, 0), &feed.Memory{})
	t.Cleanup(r.origin.Close)
	r.version = r.copy.Partition.Rows.Frontier
	if r.version > 0 {
		r.commit()
	}
	receiver, request := r.copy.Partition.Subscribe()
	sender := r.origin.NewFeed(feed.Options{Policy: priority.OldestFirst, Delta: true}).Open(0, request)
	context, scratch := feed.Context{Decoder: new(coding.Decoder), PingSent: frontier.Never}, new(feed.Scratch)
	handle := func(message *wire.Message) {
		reply, err := receiver.Handle(context, message)
		if reply != nil {
			err = sender.HandleDifferences(0, reply)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	r.deliver = func() {
		for !sender.Idle() {
			for _, message := range sender.Next(0, feed.Pace{Bytes: 4 << 10, BytesPerSecond: math.Inf(1)}, scratch, nil) {
				handle(message)
			}
			for sender.HasLayer() {
				handle(sender.NextPiece(0, feed.Pace{Bytes: 64 << 10, BytesPerSecond: math.Inf(1)}))
			}
		}
		handle(&wire.Message{Body: &wire.Message_Progress{Progress: sender.Progress(0, false)}})
	}
	r.deliver()
	return r
}

func (r *relay) commit() {
	for id := range uint64(relayRows) {
		r.origin.Merge(r.origin.Rows.Table(items), stateAt(id, r.version), feed.Arrival{})
	}
	r.origin.Rows.Advance(r.version)
}

// step brings the next version to the copy.
func (r *relay) step() {
	r.version++
	r.commit()
	r.deliver()
}

// checkpoint writes one, with versions arriving and being logged in the middle of it.
func (r *relay) checkpoint(now time.Duration) {
	r.duringSave = func() {
		r.step()
		r.WriteLogs(now)
	}
	if !r.SaveNext(now) {
		r.t.Fatal("no checkpoint was due")
	}
	r.duringSave = func() {}
}

// recovered starts on a folder, checks that the copy has all that it claims, and returns its frontier.
func recovered(t *testing.T, folder disk.FS) row.Version {
	t.Helper()
	n := start(t, folder, owner)
	rows := n.copy.Partition.Rows
	for id := uint64(0); id < relayRows && rows.Frontier > 0; id++ {
		got := rows.Get(rows.Existing(items), items.Key(id))
		if got.Version < stateAt(id, rows.Frontier).Version || !bytes.Equal(got.Value, stateAt(id, got.Version).Value) {
			t.Fatalf("at frontier %d, row %d came back at version %d as %x", rows.Frontier, id, got.Version, got.Value)
		}
	}
	if n.Totals().Discarded > 0 || rows.Frontier > 0 && n.files[partition.BaseModel.Copy(0)].resume == nil {
		t.Fatalf("a file was damaged, or the log could not be replayed: %+v", n.Totals())
	}
	return rows.Frontier
}

func TestACrashAtEveryWriteKeepsWhatTheLogHadSynced(t *testing.T) {
	folder, random := disk.NewMemory(), rand.New(rand.NewPCG(1, 1))
	var synced row.Version
	crash := func(disk.Operation, string) error {
		for range 4 {
			if got := recovered(t, folder.Crash(random)); got < synced {
				t.Fatalf("version %d was synced, and %d came back", synced, got)
			}
		}
		return nil
	}
	now := time.Duration(0)
	for range 3 {
		folder.Inject(crash)
		r := startRelay(t, folder)
		for i := range 8 {
			now += target / 60 // so that every other batch is synced
			r.step()
			if i == 3 {
				now += targetsBetween * target
				r.checkpoint(now)
			}
			r.WriteLogs(now)
			if w := r.files[partition.BaseModel.Copy(0)].log.writer; w != nil && w.synced == w.size {
				synced = r.version
			}
		}
		if synced < r.version-1 {
			t.Fatalf("only version %d of %d is synced", synced, r.version)
		}
		folder = folder.Crash(random)
	}
}

func TestALogCostsAFractionOfItsRows(t *testing.T) {
	folder := disk.NewMemory()
	r := startRelay(t, folder)
	r.step()
	r.checkpoint(target)
	before := r.Totals().BytesWritten
	for range 10 {
		r.step()
		r.WriteLogs(target)
	}
	if r.SaveNext(2 * target) {
		t.Error("a checkpoint was written, though every row has changed only once")
	}
	if written := r.Totals().BytesWritten - before; written > relayRows*uint64(items.Width())/4 || recovered(t, folder.Clone()) != r.version {
		t.Errorf("%d bytes were written, and version %d of %d came back", written, recovered(t, folder.Clone()), r.version)
	}
}

func TestABadDiskEndsTheLogAndTheNextCheckpointBeginsAnother(t *testing.T) {
	for _, failing := range []disk.Operation{disk.Write, disk.Sync} {
		folder := disk.NewMemory()
		r := startRelay(t, folder)
		r.step()
		r.checkpoint(target)
		folder.Inject(func(operation disk.Operation, _ string) error {
			return map[disk.Operation]error{failing: syscall.EIO}[operation]
		})
		r.step()
		r.WriteLogs(2 * target)
		folder.Inject(nil)
		r.step()
		r.WriteLogs(3 * target)
		if got := recovered(t, folder.Clone()); got == r.version {
			t.Errorf("the log went on after a failed %s", failing)
		}
		r.checkpoint(3 * target)
		r.step()
		r.WriteLogs(4 * target)
		if got := recovered(t, folder.Clone()); got != r.version {
			t.Errorf("after a failed %s and a checkpoint, version %d of %d came back", failing, got, r.version)
		}
	}
}

func TestADiskThatHangsCostsTheLogAndNotMemory(t *testing.T) {
	folder := disk.NewMemory()
	r := startRelay(t, folder)
	r.step()
	r.checkpoint(target)
	logged := r.version
	// Nothing takes the changes, as when WriteLogs is stuck in a write. They are 8 MB of new rows.
	random := rand.NewChaCha8([32]byte{})
	for id := range uint64(32 << 10) {
		value := make([]byte, items.Width())
		_, _ = random.Read(value)
		r.origin.Merge(r.origin.Rows.Table(items), row.Row{Key: items.Key(relayRows + id), Version: r.version + 1, Value: value}, feed.Arrival{})
	}
	r.step()
	if batches, complete := r.copy.TakeLog(); complete || len(batches) > 0 {
		t.Errorf("the copy kept %d batches for the disk", len(batches))
	}
	r.WriteLogs(2 * target)
	if got := recovered(t, folder.Clone()); got != logged {
		t.Errorf("version %d came back, and %d was logged", got, logged)
	}
}

// A checkpoint reads every row, so it is the likeliest to find a flipped bit.
func TestALogOutlastsACheckpointThatFindsDamage(t *testing.T) {
	folder := disk.NewMemory()
	r := startRelay(t, folder)
	r.step()
	r.checkpoint(target)
	r.step()
	now := (1 + targetsBetween) * target
	r.duringSave = func() {
		r.duringSave = func() {}
		r.step()
		r.WriteLogs(now)
		if got := recovered(t, folder.Clone()); got != r.version {
			t.Errorf("after a kill during the checkpoint, version %d of %d came back", got, r.version)
		}
		r.copy.Partition.Rows.MarkDamaged()
	}
	if !r.SaveNext(now) {
		t.Fatal("no checkpoint was due")
	}
	r.copy.Partition.DiscardDamaged()
	r.copy.Partition.Rows.Advance(r.version) // as its next comparison would
	r.step()
	r.WriteLogs(now)
	if got := recovered(t, folder.Clone()); got != r.version {
		t.Errorf("version %d of %d came back", got, r.version)
	}
	if !r.SaveNext(now + target/restsPerTarget) {
		t.Error("the next checkpoint, which ends the logging of plain rows, was not hurried")
	}
}
