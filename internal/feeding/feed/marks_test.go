package feed

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

func TestMarksAreSentOnceUnlessRepeated(t *testing.T) {
	p := NewPartition(rowset.New(), frontier.NewTimeline(0), priority.NewPlanner(time.Minute, 2*time.Minute), &Memory{})
	defer p.Close()
	p.Timeline.Add(frontier.Mark{Version: 1, AsOf: time.Second})
	p.Timeline.Add(frontier.Mark{Version: 2, AsOf: 2 * time.Second})
	sender := p.NewFeed(Options{Policy: priority.OldestFirst}).Open(0, &wire.Subscribe{})
	marks := func() int {
		for len(sender.Next(time.Minute, Pace{Bytes: 1000}, &Scratch{}, nil)) > 0 {
		}
		return len(sender.Progress(time.Minute, false).GetMarkVersions())
	}
	first, second := marks(), marks()
	sender.RepeatMarks()
	if third := marks(); first != 2 || second != 0 || third != 2 {
		t.Fatalf("it sent %d marks, then %d, then %d", first, second, third)
	}
}
