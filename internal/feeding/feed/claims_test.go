package feed

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

func TestAProgressThatFlipsOnItsWayMovesNoFrontier(t *testing.T) {
	for name, flip := range map[string]func(*wire.Progress){
		"control":  func(*wire.Progress) {},
		"unsummed": func(p *wire.Progress) { p.Checksum = 0 },
		"advance":  func(p *wire.Progress) { p.Advance ^= 1 << 8 },
		"version":  func(p *wire.Progress) { p.MarkVersions[0] ^= 4 },
		"age":      func(p *wire.Progress) { p.MarkAgesMs[0] ^= 4 },
		"restored": func(p *wire.Progress) { p.Restored = true },
	} {
		to := newDeltaPair(t).to
		receiver, request := to.Subscribe()
		if _, err := receiver.Handle(Context{}, Summed(&wire.Message{Body: &wire.Message_Start{Start: &wire.Start{}}})); err != nil {
			t.Fatal(err)
		}
		progress := &wire.Progress{From: request.Frontier, Advance: 7, MarkVersions: []int64{7}, MarkAgesMs: []uint64{7}}
		progress.Checksum = sumOfProgress(progress)
		flip(progress)
		_, err := receiver.Handle(Context{}, &wire.Message{Body: &wire.Message_Progress{Progress: progress}})
		if moved := uint64(to.Rows.Frontier) != request.Frontier; moved != (name == "control") || moved != (err == nil) {
			t.Errorf("%s: the frontier is %d, and the error %v", name, to.Rows.Frontier, err)
		}
	}
}

func TestAFlippedWatermarkOfACopyIsNoticedEvenOnceItHasMovedOn(t *testing.T) {
	for name, watermark := range map[string]func(*rowset.Set) *row.Version{
		"frontier":  func(s *rowset.Set) *row.Version { return &s.Frontier },
		"horizon":   func(s *rowset.Set) *row.Version { return &s.Horizon },
		"purged":    func(s *rowset.Set) *row.Version { return &s.Purged },
		"restamped": func(s *rowset.Set) *row.Version { return &s.Restamped },
		"dropped":   func(s *rowset.Set) *row.Version { return &s.Table(deltaTable).Dropped },
	} {
		p := newDeltaPair(t).to
		p.Rows.Advance(1000)
		p.Rows.RaiseHorizon(500)
		*watermark(p.Rows) ^= 64
		p.Merge(p.Rows.Table(deltaTable), row.Row{Key: 1, Version: 1001}, Arrival{})
		p.Restamp(2000)
		if !p.Rows.Damaged() {
			t.Errorf("a flipped %s goes unnoticed", name)
		}
		if p.DiscardDamaged(); p.Rows.DroppedAt(p.Rows.Table(deltaTable)) != 0 || p.Rows.Damaged() {
			t.Errorf("a flipped %s is not repaired", name)
		}
	}
}

func TestAFlippedFrontierOfAReceiverLosesNoChange(t *testing.T) {
	p := newDeltaPair(t)
	p.feed.Open(0, &wire.Subscribe{})
	p.feed.openingFrontier[0] ^= 1 << 40
	p.from.Merge(p.from.Rows.Table(deltaTable), row.Row{Key: 1, Version: 5}, Arrival{})
	p.from.Rows.Advance(5)
	if got := p.feed.Frontier(); got >= 5 {
		t.Errorf("the frontier is %d, and the change at 5 has not been sent", got)
	}
}

func TestASessionWhoseSendersHorizonHasFlippedEnds(t *testing.T) {
	to := newDeltaPair(t).to
	receiver, _ := to.Subscribe()
	if _, err := receiver.Handle(Context{}, Summed(&wire.Message{Body: &wire.Message_Start{Start: &wire.Start{Frontier: 9, Horizon: 8}}})); err != nil {
		t.Fatal(err)
	}
	receiver.horizon ^= 8
	if _, err := receiver.Handle(Context{}, Summed(&wire.Message{Body: &wire.Message_Progress{Progress: &wire.Progress{Advance: 9}}})); err == nil {
		t.Errorf("the copy has frontier %d and horizon %d, though it may lack tombstones up to 8", to.Rows.Frontier, to.Rows.Horizon)
	}
}
