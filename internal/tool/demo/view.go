package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status"
	"github.com/larkfeed/freshet/internal/tool/local"
)

const clearScreen = "\x1b[H\x1b[2J"

// meter adds up the tallies that a process prints. It is safe for concurrent use.
type meter struct {
	mu            sync.Mutex
	partial       []byte // an unfinished line
	latest, total tally
	// reported is how much of its schedule the process has done.
	reported time.Duration
}

func (m *meter) Write(text []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.partial = append(m.partial, text...)
	for {
		line, rest, whole := bytes.Cut(m.partial, []byte("\n"))
		if !whole {
			return len(text), nil
		}
		m.partial = rest
		if err := json.Unmarshal(line, &m.latest); err != nil {
			return 0, err
		}
		m.total.add(m.latest)
		m.reported += time.Second
	}
}

func (m *meter) read() (latest, total tally) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.latest, m.total
}

// pace describes a trainer. One that is late still reports whole seconds of its schedule, so its tally is no rate.
func (m *meter) pace(elapsed time.Duration) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if late := elapsed - m.reported; late > 3*time.Second {
		return fmt.Sprintf("waits for the origin, and is %s late. Readers count that as staleness", late.Round(time.Second))
	}
	return fmt.Sprintf("publishes %s rows a second, which is %.1f Mbit/s", humanize.Comma(int64(m.latest.Rows)), float64(m.latest.Rows*rowBytes*8)/1e6)
}

func (d *demo) printView(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	cluster, err := client.Status(ctx, local.Addresses(d.cluster.Origins))

	var view strings.Builder
	if d.Terminal {
		view.WriteString(clearScreen)
	}
	elapsed := time.Since(d.start)
	fmt.Fprintf(&view, "\nAfter %s: the trainer %s.\n\n", elapsed.Round(time.Second), d.trainer.pace(elapsed))
	if err != nil {
		fmt.Fprintln(&view, err)
	} else {
		d.printRegions(&view, cluster)
		status.PrintModels(&view, cluster.Models)
		status.PrintTables(&view, cluster.Tables)
		status.PrintReleases(&view, cluster)
		status.PrintWarnings(&view, cluster.Warnings)
	}
	d.printStopped(&view)
	if d.Terminal {
		fmt.Fprintf(&view, hints, d.cluster.ConfigPath, table, d.cluster.Relays[regions[0].name][0].Address, d.pageURL)
	}
	_, err = io.WriteString(d.Output, view.String())
	return err
}

func (d *demo) printStopped(view io.Writer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.switches {
		if s.lastWords != "" {
			fmt.Fprintf(view, "%s stopped by itself. Put this right, and switch it on again: %s\n", s.Name, s.lastWords)
		}
	}
}

const hints = `
Staleness is what readers measure, over the rows that they look up. Often-read rows go
first, and every row has a deadline: the frontier's age stays under the 60 s target.

Open %[4]s/ to watch, to switch on precision: auto, and to cut a region or kill a node.
Or, in another terminal:
  curl -X POST %[4]s/demo/auto/on        and watch the staleness fall
  curl -X POST %[4]s/demo/europe/off     and later /on; or origin-1, asia-host-2, ...
  go run ./cmd/freshet status --config %[1]s
  go run ./cmd/freshet get %[2]s 7 --relay %[3]s
  go run ./cmd/freshet release create v2 --config %[1]s
  or edit a budget, or add a model, in %[1]s

Ctrl-C stops everything and cleans up.
`

func (d *demo) printRegions(view io.Writer, cluster *freshetv1.StatusResponse) {
	columns := tabwriter.NewWriter(view, 0, 0, 2, ' ', 0)
	defer columns.Flush()
	fmt.Fprintln(columns, "REGION\tREADY\tSTALENESS\tFRONTIER\tBACKLOG\tBUDGET\tUSE")
	for _, region := range cluster.Regions {
		ready, stale := fmt.Sprintf("%d/%d", region.HostsReady, region.Hosts), "-"
		if region.RelaysUp == 0 {
			ready = "silent"
		}
		if reader := d.readers[region.Name]; reader != nil { // a region that the user has added has none
			stale = "refused"
			if read, _ := reader.read(); read.Refused == 0 {
				stale = fmt.Sprintf("%.2fs", read.meanStaleness().Seconds())
			}
		}
		fmt.Fprintf(columns, "%s\t%s\t%s\t%s\t%s", region.Name, ready, stale, status.Age(region.FrontierAge), humanize.Comma(int64(region.BacklogRows)))
		for _, link := range cluster.Links {
			if link.From == local.OriginSite && link.To == region.Name {
				fmt.Fprintf(columns, "\t%s\t%s", config.Rate(link.BudgetBitsPerSecond), bar(link.UsedBitsPerSecond/link.BudgetBitsPerSecond))
			}
		}
		fmt.Fprintln(columns)
	}
}

func bar(share float64) string {
	const width = 16
	filled := min(max(int(share*width+0.5), 0), width)
	return fmt.Sprintf("%s%s %3.0f%%", strings.Repeat("█", filled), strings.Repeat("░", width-filled), 100*share)
}

func (d *demo) printSummary() {
	_, trained := d.trainer.read()
	fmt.Fprintf(d.Output, "\nSummary: the trainer published %s rows in %s.\n\n",
		humanize.Comma(int64(trained.Rows)), time.Since(d.start).Round(time.Second))
	columns := tabwriter.NewWriter(d.Output, 0, 0, 2, ' ', 0)
	defer columns.Flush()
	fmt.Fprintln(columns, "REGION\tROWS READ\tREFUSED\tMEAN STALENESS\tWORST")
	for _, region := range regions {
		_, read := d.readers[region.name].read()
		fmt.Fprintf(columns, "%s\t%s\t%s\t%.2fs\t%.1fs\n", region.name, humanize.Comma(int64(read.Rows)),
			humanize.Comma(int64(read.Refused)), read.meanStaleness().Seconds(), read.Stalest.Seconds())
	}
}
