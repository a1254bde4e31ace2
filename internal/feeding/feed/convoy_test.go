package feed

import (
	"bytes"
	"math"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// member is a session that joins the convoy whenever it can.
type member struct {
	*testing.T
	from, to *Partition
	sender   *Sender
	receiver *Receiver
	last     *wire.Rows
}

func (p deltaPair) newMember() *member {
	m := &member{T: p.T, from: p.from, to: newDeltaPair(p.T).to}
	var request *wire.Subscribe
	m.receiver, request = m.to.Subscribe()
	m.sender = p.from.NewFeed(Options{Policy: priority.OldestFirst, Eager: true}).Open(0, request)
	m.drain()
	return m
}

func (m *member) turn() {
	pace := Pace{Bytes: 1 << 10, BytesPerSecond: math.Inf(1)}
	messages := m.sender.Next(0, pace, new(Scratch), nil)
	if m.sender.HasLayer() {
		messages = append(messages, m.sender.NextPiece(0, pace))
	}
	if progress := m.sender.Progress(0, true); progress != nil {
		messages = append(messages, &wire.Message{Body: &wire.Message_Progress{Progress: progress}})
	}
	for _, message := range messages {
		reply, err := m.receiver.Handle(Context{Decoder: new(coding.Decoder)}, message)
		if reply != nil {
			err = m.sender.HandleDifferences(0, reply)
		}
		if err != nil {
			m.Fatal(err)
		}
		if rows := message.GetRows(); rows != nil {
			m.last = rows
		}
	}
	m.sender.Join()
}

// drain sends everything, and checks that it arrived.
func (m *member) drain() {
	for m.turn(); !m.sender.Idle(); {
		m.turn()
	}
	for _, table := range m.from.Rows.Tables() {
		for slot := range table.Scan(row.Range{}.Keys()) {
			if want := table.Row(slot); !bytes.Equal(m.to.Rows.Get(m.to.Rows.Table(table.ID()), want.Key).Value, want.Value) {
				m.Fatalf("row %x of %v differs", want.Key, table.ID())
			}
		}
	}
}

func TestLevelReceiversShareBlocks(t *testing.T) {
	p := newDeltaPair(t)
	a, b := p.newMember(), p.newMember()
	p.train(p.from, 0, 1, 0.1)
	for !a.sender.Idle() {
		a.turn()
		if b.turn(); a.last != b.last {
			t.Fatal("a block was coded twice")
		}
	}
	b.drain()
}

func TestAStalledMemberGoesOnAloneAndLosesNothing(t *testing.T) {
	for _, memory := range []int64{1 << 30, 1 << 10} {
		p := newDeltaPair(t)
		p.from.account.memory.Fixed = memory
		p.from.Settle(1)
		fast, stalled := p.newMember(), p.newMember()
		p.train(p.from, 0, 1, 0.1)
		layer := row.Row{Key: 1, Version: 1, Value: bytes.Repeat([]byte{1, 2, 3, 4}, mostBehind<<8)}
		p.from.Merge(p.from.Rows.Table(row.NewTable("tower", row.FP32, 0)), layer, Arrival{})
		p.from.Rows.Advance(1)
		fast.drain()
		if queued := len(stalled.sender.outbox); queued > mostBehind+2 {
			t.Fatalf("%d messages wait for a receiver that takes none", queued)
		}
		stalled.drain()
		if p.train(p.from, 0, 2, 0.1); stalled.sender.feed.backlog.rows+stalled.sender.feed.spill.rows > 0 {
			t.Fatal("it has not joined again")
		}
	}
}

func TestAMemberThatIsAlwaysALittleBehindIsStillToldOfProgress(t *testing.T) {
	p := newDeltaPair(t)
	ahead, behind := p.newMember(), p.newMember()
	for version := row.Version(1); version <= 3; version++ {
		p.train(p.from, uint64(version)*deltaRows, version, 0.1)
		p.from.Rows.Advance(version)
	}
	for ahead.turn(); ahead.to.Rows.Frontier < 2; behind.turn() {
		ahead.turn()
	}
	if behind.to.Rows.Frontier == 0 {
		t.Fatal("its frontier stands still while rows arrive")
	}
}
