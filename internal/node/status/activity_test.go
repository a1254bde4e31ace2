package status

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestAWindowGivesTheRecentRateAndThenNothing(t *testing.T) {
	var counted tally.Totals
	subject := tally.Subject{Table: 7}
	w := newWindow(0, trendSpan, counted.Snapshot)
	now := time.Duration(0)
	run := func(length time.Duration, each tally.Total) {
		for range length / observeEvery {
			now += observeEvery
			counted.Add(subject, each)
			w.advance(now)
		}
	}
	run(time.Minute, tally.Total{Count: 1000, Sum: 1000})
	run(trendSpan, tally.Total{Count: 50, Sum: 5})
	if got := w.rates()[subject]; got != (tally.Total{Count: 100, Sum: 10}) {
		t.Errorf("the rate is %+v", got)
	}
	run(trendSpan, tally.Total{})
	idle := &report.Relay{Lookups: drawLookups(w.rates(), mostTablesFromRelay, false), Sent: largest(w.rates(), mostTablesFromRelay)}
	if proto.Size(idle) != 0 {
		t.Errorf("an idle relay reports %v", idle)
	}
}

func TestAThousandTablesGetThroughSmallReports(t *testing.T) {
	rates := totals{}
	for table := range row.Table(1000) {
		rates[tally.Subject{Table: table + 1}] = tally.Total{Count: 100, Sum: 1}
	}
	for _, bytesPerSecond := range []float64{1000, 5000, 1e9} {
		size := proto.Size(drawLookups(rates, roomForTables(bytesPerSecond), false))
		t.Logf("%d bytes at %g bytes a second", size, bytesPerSecond)
		if float64(size) > min(200, bytesPerSecond/100) {
			t.Errorf("a report has %d bytes of lookups, on a connection of %g bytes a second", size, bytesPerSecond)
		}
	}
	var heard heardLookups
	hear := func(now time.Duration, lookups *report.Lookups) int {
		heard.hear(now, []*report.Relay{{Sender: &report.Sender{Name: "relay"}, Lookups: lookups}})
		return len(heard.describe()["relay"].Tables)
	}
	known := 0
	for now := time.Duration(0); now < rememberLookups; now += time.Second {
		known = hear(now, drawLookups(rates, mostTablesFromRelay, false))
	}
	if known < 950 { // 992 are expected
		t.Errorf("the origin knows of %d tables", known)
	}
	if left := hear(rememberLookups, nil); left != 0 {
		t.Errorf("%d tables still have a figure, though nothing is read", left)
	}
}

func TestActivityIsSummedOverNodes(t *testing.T) {
	cluster := &config.Config{Partitions: 2, Regions: []config.Region{{Name: "europe", Relays: placement.List{{Name: "relay"}}}}}
	known := &catalog.Catalog{Tables: map[string]row.Table{"items": 7}}
	links := []*freshetv1.LinkStatus{{From: "europe", To: "asia", BudgetBitsPerSecond: 8000}}
	relay := &report.Relay{Sender: &report.Sender{Name: "relay"}, Sent: []*report.TableTotal{{Table: 7, Site: "asia", Count: 1, Sum: 250}}}
	describe := func(partitionsLed ...uint32) *freshetv1.TableActivity {
		var reports []*report.ReportResponse
		for i, led := range partitionsLed {
			reports = append(reports, &report.ReportResponse{
				Sender: &report.Sender{Name: fmt.Sprint("origin-", i)}, Relays: []*report.Relay{relay}, Enrolment: enrolled,
				Activity: &report.Activity{
					PartitionsLed: []uint32{led}, Sizes: []*report.TableSize{{Table: 7, Rows: 10}},
					PublishedAgo: map[uint64]int64{7: int64(i+1) * 1e9},
				},
			})
		}
		return describeActivity(cluster, known, links, reports)[0]
	}
	items := describe(0, 1)
	if items.GetRows() != 20 || items.PublishedAgo.AsDuration() != time.Second || items.Links[0].BudgetShare != 0.25 {
		t.Errorf("got %v", items)
	}
	for _, led := range [][]uint32{{0}, {0, 0}, {0, 1, 1}} {
		if rows := describe(led...).Rows; rows != nil {
			t.Errorf("leaders of partitions %v gave a count of %d rows", led, *rows)
		}
	}
}

func TestTheTextOfAThousandTablesIsShortAndHasTheOddOne(t *testing.T) {
	var tables []*freshetv1.TableActivity
	for i := range uint64(1000) {
		tables = append(tables, &freshetv1.TableActivity{Name: fmt.Sprintf("table-%03d", i), Rows: new(i), Bytes: new(16 * i)})
	}
	tables[123].Regions = []*freshetv1.TableInRegion{{Region: "asia", NotFoundShare: new(0.1)}, {Region: "europe", NotFoundShare: new(0.9)}}
	var text strings.Builder
	printActivity(&text, tables)
	for _, want := range []string{"table-123", "90.0% europe", "table-999", "12 of 1,000 tables"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is missing from:%s", want, &text)
		}
	}
	if lines := strings.Count(text.String(), "\n"); lines != tablesShown+3 {
		t.Errorf("there are %d lines", lines)
	}
}

func TestActivityLeavesOutRetiredReleases(t *testing.T) {
	known := &catalog.Catalog{
		Tables:   map[string]row.Table{"items": 7, "items@v2": 8},
		Releases: map[string]catalog.Release{"base": {State: catalog.Retired}, "v2": {State: catalog.Complete}},
	}
	tables := describeActivity(&config.Config{}, known, nil, nil)
	if len(tables) != 1 || tables[0].Name != "items@v2" {
		t.Errorf("status lists %v", tables)
	}
}
