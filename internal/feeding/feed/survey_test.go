package feed

import (
	"math"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// surveyedPair is a pair that has had one session, and whose table is large enough for a survey of ten parts.
func surveyedPair(t *testing.T) deltaPair {
	p := newDeltaPair(t)
	p.from.SetStep(deltaRows * int(surveyWork))
	p.load(p.from)
	p.session(1)
	p.to.Rows.Advance(1)
	return p
}

// reopen runs a new session until the receiver lacks nothing. Each message passes through meanwhile, and is lost if that says so.
// It returns how many rows the sender read in order of key, and how many ranges differed.
func (p deltaPair) reopen(meanwhile func(*wire.Message) (lost bool)) (scanned, differed int) {
	receiver, request := p.to.Subscribe()
	sender := p.feed.Open(0, request)
	context, scratch := Context{Decoder: new(coding.Decoder)}, new(Scratch)
	for !sender.Idle() {
		for _, message := range sender.Next(0, Pace{Bytes: 6 << 10, BytesPerSecond: math.Inf(1)}, scratch, nil) {
			if meanwhile(message) {
				continue
			}
			reply, err := receiver.Handle(context, message)
			if reply != nil {
				differed += len(reply.Listed) + len(reply.Split)
				err = sender.HandleDifferences(0, reply)
			}
			if err != nil {
				p.Fatal(err)
			}
		}
	}
	p.expectSameRows()
	return sender.opening.rowsRead, differed
}

// loseInFlight changes some rows, and has the feed believe that they arrived.
func (p deltaPair) loseInFlight(rows uint64, version row.Version) {
	table := p.from.Rows.Table(deltaTable)
	for id := range rows {
		value := make([]byte, deltaTable.Width())
		p.from.Merge(table, row.Row{Key: deltaTable.Key(id), Version: version, Value: value}, Arrival{})
		slot, _ := table.Find(deltaTable.Key(id))
		p.feed.forget(refOf(table, slot))
	}
	p.from.Rows.Advance(version)
}

func TestASurveyFindsTheRowsThatWereLostInFlightAndReadsNoOthersAgain(t *testing.T) {
	const lost = 5
	p := surveyedPair(t)
	p.loseInFlight(lost, 2)
	if scanned, differed := p.reopen(func(*wire.Message) bool { return false }); scanned > 0 || differed == 0 || differed > lost {
		t.Errorf("%d rows were read in order of key, and %d ranges differed", scanned, differed)
	}
}

func TestRowsThatChangeOrAreAddedDuringASurveyMakeNoRangeDiffer(t *testing.T) {
	p, version := surveyedPair(t), row.Version(1)
	_, differed := p.reopen(func(message *wire.Message) bool {
		if message.GetSurvey() != nil {
			version++
			p.train(p.from, uint64(version)*deltaRows, version, 0.001)
		}
		return false
	})
	if version < 10 || differed > 0 {
		t.Errorf("%d ranges differed after %d parts", differed, version-1)
	}
}

func TestAReceiverThatMissesAPartOfASurveyAnswersFromItsRows(t *testing.T) {
	p := surveyedPair(t)
	p.train(p.from, 0, 2, 0.001)
	p.session(2)
	p.loseInFlight(1, 3)
	if _, differed := p.reopen(func(message *wire.Message) bool { return message.GetSurvey().GetPart() == 1 }); differed == 0 || differed > 2 {
		t.Errorf("%d ranges differed", differed)
	}
}

func TestASurveyReadsAgainOnlyTheRowsThatItKeptUnlessItHasLostOne(t *testing.T) {
	p := surveyedPair(t)
	p.loseInFlight(1, 2)
	table, within, key := p.from.Rows.Table(deltaTable), scope{above: 1}, deltaTable.Key(0)
	s, held := newSurvey(table, within, 1, 1), within.holdingsOf(p.from.Rows, table)
	s.addPart(held)
	keys := key.Range(1)
	reads := func(listed ...holding) int { return len(slices.Collect(s.scan(table, within, keys, listed, held))) }
	if kept := reads(); kept != 1 {
		t.Errorf("%d rows are read again", kept)
	}
	if all := reads(holding{key: key ^ 1, version: 3}); all != int(s.rows[keys.Prefix]) {
		t.Errorf("%d rows are read, though one that is listed was not found", all)
	}
	other := uint64(1)
	for deltaTable.Key(other).Range(1) != keys {
		other++
	}
	s.covered[keys.Prefix][0] = deltaTable.Key(other)
	if all := reads(); all != int(s.rows[keys.Prefix]) {
		t.Errorf("%d rows are read, though a kept key is wrong", all)
	}
}

func TestASurveyFindsARowInWhichTheReceiverIsAhead(t *testing.T) {
	p := surveyedPair(t)
	p.loseInFlight(3, 2)
	ahead := row.Row{Key: deltaTable.Key(7), Version: 3, Value: make([]byte, deltaTable.Width())}
	p.to.Merge(p.to.Rows.Table(deltaTable), ahead, Arrival{})
	p.from.Merge(p.from.Rows.Table(deltaTable), ahead, Arrival{})
	p.reopen(func(message *wire.Message) bool {
		if message.GetRows().GetUpperSum() != 0 {
			t.Error("a row was coded against a base that the receiver has replaced")
		}
		return false
	})
}
