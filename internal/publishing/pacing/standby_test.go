package pacing

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestAStandbyReleaseKeepsToItsShare(t *testing.T) {
	p, granted := New(), 0
	for now := time.Hour; now < 3*time.Hour; now += time.Second {
		p.Observe(target, bound, []Region{regionAt("asia", now, 3*linkRate), regionAt("europe", now, linkRate)})
		rows, _ := p.Reserve(now, Request{Load: 1, Rows: 1 << 30, RowBytes: rowBytes, Standby: true, Share: 0.1})
		granted += 256 * rows
	}
	if share := float64(granted) / (2 * 3600 * linkRate); share < 0.098 || share > 0.102 {
		t.Errorf("it took %.3f of the narrowest link", share)
	}
}

func TestOnlyAStandbyReleaseWaitsForMemory(t *testing.T) {
	p := New()
	p.Observe(target, bound, []Region{regionAt("europe", time.Hour, linkRate)})
	p.ObserveMemory("europe", 99.5*(rowBytes+row.MemoryOverhead))
	p.Reserve(time.Hour, Request{Load: 1})
	request := Request{Load: 1, Rows: 1000, RowBytes: rowBytes, Standby: true}
	for _, want := range []int{100, 0} { // the first rows are in flight, and no report shows them yet
		if rows, by := p.Reserve(time.Hour, request); rows != want || by != "memory in europe" {
			t.Errorf("got %d rows, paced by %q, want %d", rows, by, want)
		}
	}
	request.Standby = false
	if rows, _ := p.Reserve(time.Hour, request); rows != 1000 {
		t.Errorf("the live release got %d rows", rows)
	}
}

func TestARowThatWasGrantedOnAStalledLinkIsSoonPaidFor(t *testing.T) {
	p := New()
	p.Observe(target, bound, []Region{regionAt("europe", time.Hour, 0.125)})
	p.Reserve(time.Hour, Request{Load: 1})
	p.Reserve(time.Hour, Request{Load: 1, Rows: 1, RowBytes: 1 << 20})
	later := time.Hour + 2*time.Minute
	p.Observe(target, bound, []Region{regionAt("europe", later, linkRate)})
	p.Reserve(later, Request{Load: 2})
	if rows, _ := p.Reserve(later, Request{Load: 2, Rows: 10, RowBytes: rowBytes}); rows != 10 {
		t.Errorf("got %d rows", rows)
	}
}
