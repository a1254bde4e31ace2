package feed

import (
	"fmt"
	"math"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestAThousandSmallTablesAreComparedInFewMessages(t *testing.T) {
	const tables, rows = 1000, 5
	for _, fill := range []bool{false, true} {
		p := newDeltaPair(t)
		for number := range tables {
			id := row.NewTable(fmt.Sprint("table", number), row.FP16, 8)
			for i := range uint64(rows) {
				r := row.Row{Key: id.Key(i), Version: 1, Value: make([]byte, id.Width())}
				p.to.Merge(p.to.Rows.Table(id), r, Arrival{})
				if i == uint64(number%10) {
					r.Version = 2
				}
				p.from.Merge(p.from.Rows.Table(id), r, Arrival{})
			}
		}
		p.from.Rows.Advance(2)
		p.to.Rows.Advance(1)

		receiver, request := p.to.Subscribe()
		if fill {
			receiver.AskForFill(request)
		}
		sender := p.from.NewFeed(Options{Policy: priority.OldestFirst, Eager: true}).Open(0, request)
		compare := func(what string) {
			questions := 0
			for turn := 0; turn < 10*tables && (sender.Comparing() || sender.Auditing() || !sender.Idle()); turn++ {
				for _, message := range sender.Next(0, Pace{Bytes: 16 << 10, BytesPerSecond: math.Inf(1), Serving: true}, new(Scratch), nil) {
					if message.GetAudited() != nil {
						continue // that is for the copy, and not for its session
					}
					reply, err := receiver.Handle(Context{Decoder: new(coding.Decoder)}, message)
					if reply != nil {
						questions++
						err = sender.HandleDifferences(0, reply)
					}
					if err != nil {
						t.Fatal(err)
					}
				}
			}
			if questions > tables/50 {
				t.Errorf("%s, with a fill %v: %d tables took %d messages", what, fill, tables, questions)
			}
			if p.to.Rows.Digest(row.Range{}) != p.from.Rows.Digest(row.Range{}) {
				t.Errorf("%s, with a fill %v: the copies differ", what, fill)
			}
		}
		compare("the opening")

		for _, table := range p.to.Rows.Tables()[:10] {
			p.to.Merge(table, row.Row{Key: table.ID().Key(rows), Version: 2, Value: make([]byte, table.ID().Width())}, Arrival{})
		}
		sender.Audit()
		compare("an audit")
	}
}
