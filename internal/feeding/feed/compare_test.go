package feed

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// compare opens a session with a receiver, and stops before any row is sent.
func (p deltaPair) compare(to *Partition) {
	receiver, request := to.Subscribe()
	sender := p.feed.Open(0, request)
	var err error
	for err == nil && sender.Comparing() {
		message := sender.Next(0, Pace{Bytes: 6 << 10, BytesPerSecond: math.Inf(1)}, new(Scratch), nil)[0]
		reply, refusal := receiver.Handle(Context{Decoder: new(coding.Decoder)}, message)
		if err = refusal; reply != nil {
			err = sender.HandleDifferences(0, reply)
		}
	}
	if err != nil {
		p.Fatal(err)
	}
}

func TestWhatOneReceiversFrontierImpliedIsNotBelievedOfTheNext(t *testing.T) {
	p := newDeltaPair(t)
	for version := row.Version(1); version <= 2; version++ {
		p.train(p.from, 0, version, 0.1)
		p.from.Rows.Advance(version)
	}
	p.train(p.to, 0, 1, 0.1)
	p.to.Rows.Advance(1)
	p.compare(p.to)
	if got := p.feed.Frontier(); got != 1 {
		t.Fatalf("a receiver at 1 may be told %d", got)
	}
	empty := NewPartition(rowset.New(), frontier.NewTimeline(time.Second), priority.NewPlanner(time.Minute, 0), new(Memory))
	defer empty.Close()
	p.compare(empty)
	if got := p.feed.Frontier(); got != 0 {
		t.Fatalf("an empty receiver may be told %d", got)
	}
}

func TestATombstoneBelowTheHorizonHidesNoLaterRow(t *testing.T) {
	p := newDeltaPair(t)
	key := deltaTable.Key(0)
	// The sender saw the row deleted at 1. It caught up by absence, and so never
	// saw it created at 2 and deleted at 3. The receiver stopped at 2.
	p.from.Merge(p.from.Rows.Table(deltaTable), row.Row{Key: key, Version: 1}, Arrival{})
	p.train(p.to, 0, 2, 0.1)
	p.from.Rows.RaiseHorizon(3)
	p.to.Rows.Advance(2)
	p.session(3)
	if held := p.to.Rows.Get(p.to.Rows.Table(deltaTable), key); !held.Deleted() {
		t.Errorf("the receiver still has the row, at version %d", held.Version)
	}
}

func TestAComparisonAsksWhileAnswersAreOnTheirWay(t *testing.T) {
	p := newDeltaPair(t)
	for first := uint64(0); first < 20*deltaRows; first += deltaRows {
		p.train(p.to, first, 1, 0.1)
		p.train(p.from, first, 2, 0.1)
	}
	for _, serving := range []bool{false, true} {
		receiver, request := p.to.Subscribe()
		feed := p.from.NewFeed(Options{Policy: priority.OldestFirst})
		sender := feed.Open(0, request)
		var err error
		var answers []*wire.Differences
		for err == nil && sender.Comparing() {
			for _, message := range sender.Next(0, Pace{Bytes: 6 << 10, Serving: serving}, new(Scratch), nil) {
				answer, refusal := receiver.Handle(Context{Decoder: new(coding.Decoder)}, message)
				if err = refusal; answer != nil {
					answers = append(answers, answer)
				}
			}
			for err == nil && len(answers) > 0 && p.random.IntN(2) == 0 {
				err, answers = sender.HandleDifferences(0, answers[0]), answers[1:]
			}
		}
		if rows, _ := feed.Backlog(); err != nil || rows != 20*deltaRows {
			t.Errorf("serving %v: it found %d of %d rows: %v", serving, rows, 20*deltaRows, err)
		}
	}
}

func TestOnlyAnEagerFeedSendsRowsBeforeItsComparisonIsAnswered(t *testing.T) {
	for _, eager := range []bool{false, true} {
		p := newDeltaPair(t)
		p.train(p.from, 0, 1, 0.1)
		_, request := p.to.Subscribe()
		sender := p.from.NewFeed(Options{Policy: priority.OldestFirst, Eager: eager}).Open(0, request)
		p.train(p.from, 0, 2, 0.1)
		var sent []*wire.Message
		for range 4 {
			sent = sender.Next(0, Pace{Bytes: 6 << 10, BytesPerSecond: math.Inf(1)}, new(Scratch), sent)
		}
		if rows := slices.ContainsFunc(sent, func(m *wire.Message) bool { return m.GetRows() != nil }); rows != eager {
			t.Errorf("eager: %v, and rows were sent: %v", eager, rows)
		}
		if sender.Progress(0, true) != nil {
			t.Errorf("eager: %v, and a frontier was promised before the comparison ended", eager)
		}
	}
}

func TestAReceiverMayAnswerOnlyWhatItWasAsked(t *testing.T) {
	for story, spoil := range map[string]func(*wire.Differences){
		"wider ranges":     func(d *wire.Differences) { d.Bits, d.Split = 0, []uint64{0} },
		"one range twice":  func(d *wire.Differences) { d.Split = []uint64{0, 0} },
		"split and listed": func(d *wire.Differences) { d.Listed = []uint64{0} },
		"too long a listing": func(d *wire.Differences) {
			d.Split, d.Listed, d.Keys, d.Versions = nil, []uint64{0}, make([]uint64, listRows+1), make([]int64, listRows+1)
		},
	} {
		p := newDeltaPair(t)
		p.train(p.from, 0, 1, 0.1)
		sender := p.feed.Open(0, &wire.Subscribe{})
		var asked *wire.Digests
		for asked == nil {
			asked = sender.Next(0, Pace{Bytes: 6 << 10}, new(Scratch), nil)[0].GetDigests()
		}
		reply := &wire.Differences{Table: asked.Table, Bits: asked.Bits, Split: []uint64{0}}
		if spoil(reply); sender.HandleDifferences(0, reply) == nil {
			t.Errorf("a reply with %s was taken", story)
		}
	}
}

// mostRowsCompared runs a comparison, and returns the most rows that each end had in the ranges that one message settled.
func (p deltaPair) mostRowsCompared(receiver *Receiver, request *wire.Subscribe) (atSender, atReceiver int) {
	count := func(copy *Partition, asked *wire.Digests, except []uint64) (rows int) {
		for _, prefix := range asked.Prefixes {
			if !slices.Contains(except, prefix) {
				for range copy.Rows.Table(deltaTable).Scan(row.Range{Bits: int(asked.Bits), Prefix: prefix}.Keys()) {
					rows++
				}
			}
		}
		return rows
	}
	sender := p.feed.Open(0, request)
	for sender.Comparing() {
		message := sender.Next(0, Pace{Bytes: 16 << 10, Serving: true}, new(Scratch), nil)[0]
		reply, err := receiver.Handle(Context{Decoder: new(coding.Decoder)}, message)
		if reply != nil {
			atSender = max(atSender, count(p.from, message.GetDigests(), nil))
			atReceiver = max(atReceiver, count(p.to, message.GetDigests(), reply.Split))
			err = sender.HandleDifferences(0, reply)
		}
		if err != nil {
			p.Fatal(err)
		}
	}
	return atSender, atReceiver
}

func TestAComparisonIsCutToTheLargerCopy(t *testing.T) {
	for name, most := range map[string]int{"the receiver says what it has": 2 * firstRangeRows, "it has grown since": 2 * maxDigestRows} {
		p := newDeltaPair(t)
		p.from.Rows.Table(deltaTable)
		_, early := p.to.Subscribe()
		deltaPair{from: p.to}.publish(0, 3*maxDigestRows)
		receiver, request := p.to.Subscribe()
		if name == "it has grown since" {
			request, early.Frontier = early, request.Frontier
		}
		if _, rows := p.mostRowsCompared(receiver, request); rows > most {
			t.Errorf("%s: one message had it read %d rows", name, rows)
		}
	}
}

func TestAComparisonOfChosenKeysTakesBoundedStepsAndMissesNoRow(t *testing.T) {
	const rows = 3 * maxDigestRows
	p := newDeltaPair(t)
	p.feed.Close()
	for key := range row.Key(rows) {
		chosen := row.Row{Key: 5<<60 + 6*key, Version: 1, Value: make([]byte, deltaTable.Width())}
		p.from.Merge(p.from.Rows.Table(deltaTable), chosen, Arrival{})
		if key%1000 != 0 {
			p.to.Merge(p.to.Rows.Table(deltaTable), chosen, Arrival{})
		}
	}
	p.from.Rows.Advance(1)
	p.feed = p.from.NewFeed(Options{})
	if atSender, atReceiver := p.mostRowsCompared(p.to.Subscribe()); max(atSender, atReceiver) > 2*maxDigestRows {
		t.Errorf("one message had the sender read %d rows, and the receiver %d", atSender, atReceiver)
	}
	if pending, _ := p.feed.Backlog(); pending != rows/1000+1 {
		t.Errorf("it found %d of the %d rows that the receiver lacks", pending, rows/1000+1)
	}
}
