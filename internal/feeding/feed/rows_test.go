package feed

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// deltaPair is two copies and a delta feed between them. A block that fails to
// decode fails the test, where a real connection would quietly begin again.
type deltaPair struct {
	*testing.T
	from, to *Partition
	feed     *Feed
	random   *rand.Rand
}

const deltaRows = 2000

var deltaTable = row.NewTable("items", row.FP16, 128)

func newDeltaPair(t *testing.T) deltaPair {
	empty := func() *Partition {
		p := NewPartition(rowset.New(), frontier.NewTimeline(time.Second), priority.NewPlanner(time.Minute, 0), &Memory{Fixed: 1 << 30})
		t.Cleanup(p.Close)
		return p
	}
	p := deltaPair{T: t, from: empty(), to: empty(), random: rand.New(rand.NewPCG(1, 2))}
	p.feed = p.from.NewFeed(Options{Policy: priority.OldestFirst, Delta: true})
	return p
}

// train moves deltaRows rows of a copy, from the given id on, by Gaussian steps.
func (p deltaPair) train(copy *Partition, firstID uint64, version row.Version, step float64) {
	table := copy.Rows.Table(deltaTable)
	for id := range uint64(deltaRows) {
		key, weights := deltaTable.Key(firstID+id), make([]float32, deltaTable.Dimension())
		weight.Unpack(weights[:0], row.FP16, copy.Rows.Get(table, key).Value)
		for i := range weights {
			weights[i] += float32(step * p.random.NormFloat64())
		}
		copy.Merge(table, row.Row{Key: key, Version: version, Value: weight.Pack(nil, row.FP16, weights)}, Arrival{})
	}
}

// open begins a session. Each call of send sends all that the receiver lacks, and returns the bytes of blocks for each row.
func (p deltaPair) open() (send func() (perRow float64)) {
	receiver, request := p.to.Subscribe()
	sender := p.feed.Open(0, request)
	var err error
	context, scratch := Context{Decoder: new(coding.Decoder)}, new(Scratch)
	return func() (perRow float64) {
		for err == nil && !sender.Idle() {
			message := sender.Next(0, Pace{Bytes: 6 << 10, BytesPerSecond: math.Inf(1)}, scratch, nil)[0]
			perRow += float64(len(message.GetRows().GetBlock())) / deltaRows
			reply, refusal := receiver.Handle(context, message)
			if err = refusal; reply != nil {
				err = sender.HandleDifferences(0, reply)
			}
		}
		if err != nil {
			p.Fatal(err)
		}
		return perRow
	}
}

// session sends in a new session, and checks that the rows arrived.
func (p deltaPair) session(frontier row.Version) (perRow float64) {
	p.from.Rows.Advance(frontier)
	perRow = p.open()()
	sent := p.from.Rows.Table(deltaTable)
	for slot := range sent.Scan(row.Range{}.Keys()) {
		if want := sent.Row(slot); !bytes.Equal(p.to.Rows.Get(p.to.Rows.Table(deltaTable), want.Key).Value, want.Value) {
			p.Fatalf("row %x differs", want.Key)
		}
	}
	return perRow
}

func TestDeltaFeedsCompressNewRowsAndCodeChangedOnes(t *testing.T) {
	p := newDeltaPair(t)
	p.train(p.from, 0, 1, 0.1)
	if got := p.session(1); got > 226 {
		t.Errorf("a new row took %.1f bytes", got)
	}
	p.train(p.from, 0, 2, 0.001)
	if got := p.session(2); got > 112 {
		t.Errorf("a changed row took %.1f bytes", got)
	}
}

func TestKeysGoInFullWhileTheReceiverHasRowsThatWeLack(t *testing.T) {
	p := newDeltaPair(t)
	p.train(p.from, 0, 1, 0.1)
	p.session(1)
	p.train(p.from, 0, 2, 0.001)
	p.train(p.to, deltaRows, 3, 0.1) // from another sender, which is ahead of us
	full := p.session(2)

	p.train(p.from, deltaRows, 4, 0.1)
	p.session(4)
	p.train(p.from, 0, 5, 0.001)
	if brief := p.session(5); brief > full-6 {
		t.Errorf("a row took %.1f bytes once we had caught up, and %.1f before", brief, full)
	}
}

func TestASenderBehindItsReceiverTrustsNoBaseFromBeforeThat(t *testing.T) {
	p := newDeltaPair(t)
	p.train(p.from, 0, 1, 0.1)
	p.session(1)
	p.train(p.to, 0, 3, 0.001) // from another sender, which is ahead of us
	p.train(p.to, deltaRows, 3, 0.1)
	p.to.Rows.Advance(3)
	send := p.open()
	send()

	p.train(p.from, 0, 2, 0.001)
	if rows, _ := p.feed.Backlog(); rows > 0 {
		t.Errorf("%d rows wait, which the receiver has", rows)
	}
	p.train(p.from, 0, 4, 0.001) // merging hides version 3 from us
	send()
	p.train(p.from, 0, 5, 0.001) // and we know nothing yet of the receiver's other keys
	if got := send(); got > 120 {
		t.Errorf("a row that we had sent before took %.1f bytes", got)
	}
}

func TestARowThatWasSentIsNotDatedFromARelaysOldFrontier(t *testing.T) {
	p := newDeltaPair(t)
	p.feed.Close()
	p.feed = p.from.NewFeed(Options{Policy: priority.Priority, Delta: true})
	p.train(p.from, 0, 2, 0.1)
	p.session(1)
	p.train(p.from, 0, 3, 0.001)
	p.train(p.from, deltaRows, 3, 0.1)
	if overdue := p.feed.BacklogBelow(2); overdue != deltaRows {
		t.Errorf("%d rows are dated from the frontier, and %d may have changed since then unseen", overdue, deltaRows)
	}
}

func TestARowThatReachedTheReceiverFirstIsNotCodedAgainstOurOlderValue(t *testing.T) {
	p := newDeltaPair(t)
	p.from.Rows.Table(deltaTable)
	p.train(p.to, 0, 3, 0.1) // from another sender, which is ahead of us
	send := p.open()
	send()
	p.train(p.from, 0, 2, 0.1)
	if got := send(); got > 0 {
		t.Errorf("a row that the receiver has took %.1f bytes", got)
	}
	p.train(p.from, 0, 4, 0.001)
	send()
}

func TestASenderKeepsNoTableOfItsReceiverAndNoticesWhenItGainsOne(t *testing.T) {
	p := newDeltaPair(t)
	p.train(p.to, 0, 3, 0.1)
	_, request := p.to.Subscribe()
	sender := p.feed.Open(0, request)
	if tables := len(p.from.Rows.Tables()); tables != 0 || sender.MissedATable() {
		t.Errorf("the sender has %d tables", tables)
	}
	p.train(p.from, 0, 2, 0.1)
	if !sender.MissedATable() {
		t.Error("the session goes on, though it never compared the table")
	}
	if p.feed.Open(0, request).MissedATable() {
		t.Error("a new session must end too")
	}
}

func TestABlockWithBasesMustPassBothHalvesOfItsChecksum(t *testing.T) {
	p := newDeltaPair(t)
	p.train(p.from, 0, 1, 0.1)
	p.session(1)
	p.train(p.from, 0, 2, 0.001)
	message := p.feed.sender.Next(0, Pace{Bytes: 1 << 10, BytesPerSecond: math.Inf(1)}, new(Scratch), nil)[0]
	rows, receiver := message.GetRows(), Receiver{partition: p.to, state: Streaming, numbered: numberedTables{uint64(deltaTable)}}
	if rows.UpperSum == 0 {
		t.Fatal("the block came with only half of its checksum")
	}
	right, before := rows.UpperSum, p.to.Changed
	// A wrong upper half is what a wrong base looks like when the lower half matches by chance.
	for name, upper := range map[string]uint32{"a wrong": right + 1, "no": 0} {
		rows.UpperSum = upper
		if _, err := receiver.Handle(Context{Decoder: new(coding.Decoder)}, message); !errors.Is(err, coding.ErrBase) || p.to.Changed != before {
			t.Errorf("with %s upper half, %d bytes were written: %v", name, p.to.Changed-before, err)
		}
	}
	rows.UpperSum = right
	if _, err := receiver.Handle(Context{Decoder: new(coding.Decoder)}, message); err != nil {
		t.Errorf("with the right upper half: %v", err)
	}
}

// Two senders may deliver one row's versions in either order, and the frontier covers neither.
func TestARowThatArrivesLateReplacesNoNewerOne(t *testing.T) {
	value := make([]byte, deltaTable.Width())
	for name, values := range map[string][2][]byte{"a write": {value, value}, "a delete": {value, nil}, "a write after a delete": {nil, value}} {
		p := newDeltaPair(t).to
		table, key := p.Rows.Table(deltaTable), deltaTable.Key(7)
		p.Merge(table, row.Row{Key: key, Version: 5, Value: values[0]}, Arrival{})
		p.Merge(table, row.Row{Key: key, Version: 3, Value: values[1]}, Arrival{})
		slot, _ := table.Find(key)
		if got := p.Rows.Read(table, slot); got.Version != 5 || got.Deleted() != (values[0] == nil) {
			t.Errorf("%s at version 3 came late, and left %v", name, got)
		}
	}
}
