package origin

import (
	"context"
	"log/slog"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

func TestATrainerThatLeavesRowsOutMakesUpForNoKilledOne(t *testing.T) {
	publisher, address := startOrigin(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	origin, err := client.DialOrigin(ctx, []string{address})
	if err == nil {
		defer origin.Close()
		_, err = publisher.Publish(ctx, items(0, 10))
	}
	if err != nil {
		t.Fatal(err)
	}
	record := func(request *freshetv1.RecordLoadRequest) {
		t.Helper()
		if err := origin.RecordLoad(ctx, request); err != nil {
			t.Fatal(err)
		}
		request.Finished = true
	}
	begin := func(part uint32, withoutRows ...string) *freshetv1.RecordLoadRequest {
		request := &freshetv1.RecordLoadRequest{
			Trainer: true, Writer: "trainer", Tables: []string{"items"}, WithoutRows: withoutRows, Details: map[string]*freshetv1.LoadedTable{"items": {Part: part, Parts: 2}},
		}
		record(request)
		return request
	}
	finish := func(want freshetv1.Receipt_State, requests ...*freshetv1.RecordLoadRequest) {
		t.Helper()
		for _, request := range requests {
			record(request)
		}
		if receipts, err := origin.Receipts(ctx, time.Time{}, "items"); err != nil || receipts["items"].State != want {
			t.Fatalf("the receipt is %v, want %v: %v", receipts["items"], want, err)
		}
	}
	finish(freshetv1.Receipt_STATE_WHOLE, begin(0, "items"), begin(1, "items"))
	finish(freshetv1.Receipt_STATE_WHOLE, begin(0), begin(1, "items")) // neither takes the other's place
	begin(0)                                                           // it is killed
	finish(freshetv1.Receipt_STATE_OPEN, begin(0, "items"), begin(1, "items"))
	finish(freshetv1.Receipt_STATE_OPEN, begin(0, "items"), begin(1, "items"))
	finish(freshetv1.Receipt_STATE_OPEN, begin(0, "items"), begin(1)) // the last to finish has only its own part
	finish(freshetv1.Receipt_STATE_WHOLE, begin(0), begin(1))
}

func TestAFirstLoadHasStalledOnceItAddsNoRows(t *testing.T) {
	var progress loadProgress
	for i, c := range []struct {
		rows    int
		stalled bool
	}{{0, false}, {5, false}, {5, false}, {5, true}, {6, false}} {
		if got := progress.stalled(time.Duration(i)*stalledAfter/2, map[uint64]int{7: c.rows})[7]; got != c.stalled {
			t.Errorf("at look %d, stalled is %t", i, got)
		}
	}
}

func TestACatalogWithAFlippedBitIsNeitherPassedOnNorBuiltOn(t *testing.T) {
	node := exporter.New(exporter.Options{Options: replica.Options{
		Self: replica.Identity{Role: replica.Origin}, Partitions: 1, Target: time.Minute, Log: slog.New(slog.DiscardHandler),
	}})
	defer node.Close()
	o := &origin{replica: node, ledgers: []*ledger.Ledger{ledger.New(node, partition.Shape{Partitions: 1, Groups: 1}, 0)}}
	node.Learn(&catalog.Catalog{Revision: 1})
	for _, flip := range []time.Duration{0, 1 << 50} {
		node.Catalog().Bound ^= flip
		next, _ := node.Catalog().Edit(0, func(e catalog.Edit) error { e.Touch(); return nil }) // that change cannot fail
		if _, err := o.catalogEntry(next); (err != nil) != (flip != 0) {
			t.Errorf("with a bound of %v, proposing its successor gives %v", flip, err)
		}
		own := &ownCatalogs{recorded: node.SummedCatalog(), file: next.Summed()}
		if err := own.describe(&report.CatalogRequest{}, &report.CatalogResponse{}); (err != nil) != (flip != 0) {
			t.Errorf("with a bound of %v, answering a poll gives %v", flip, err)
		}
	}
}
