package serving

import (
	"context"
	"time"

	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/scenario"
)

// fedHosts are added, one by one, to see what each costs the relays.
const fedHosts = 6

// measureFeeding finds what a host costs its two relays together: to fill, and for each row after that.
func (b *bench) measureFeeding(ctx context.Context) error {
	if err := b.feed(ctx, nil); err != nil {
		return err
	}
	var added []*bench
	before := b.relayUsage()
	for _, node := range b.spares()[:fedHosts] {
		defer node.Kill()
		spare, err := b.startSpare(ctx, node, b.cores.client)
		if err != nil {
			return err
		}
		defer spare.host.Close()
		added = append(added, spare)
	}
	after := b.relayUsage()
	b.say("filling a host took the relays %.2f µs for each row, and left them %.1f MB larger",
		microseconds(after.CPU-before.CPU, fedHosts*b.model.rows()), float64(after.Resident-before.Resident)/fedHosts/1e6)
	return b.feed(ctx, added)
}

// feed publishes at a steady rate, until the added hosts too have every row.
func (b *bench) feed(ctx context.Context, added []*bench) error {
	for range b.Rounds {
		relays, host, first, began := b.relayUsage(), b.node.Usage(), b.cursor, time.Now()
		publish, err := b.applying(ctx)
		if err == nil {
			err = publish()
		}
		for _, each := range append(added, b) {
			each.cursor = b.cursor
			if err == nil {
				err = each.awaitLevel(ctx)
			}
		}
		if err != nil {
			return err
		}
		rows := b.cursor - first
		b.say("%d hosts, %.0f rows a second: for each row the relays took %.2f µs, and a host %.2f", 2+len(added),
			float64(rows)/time.Since(began).Seconds(), microseconds(b.relayUsage().CPU-relays.CPU, rows), microseconds(b.node.Usage().CPU-host.CPU, rows))
	}
	return nil
}

func (b *bench) relayUsage() (sum process.Usage) {
	for _, node := range b.cluster.Nodes {
		if node.Role == scenario.Relay {
			usage := node.Usage()
			sum.CPU, sum.Resident = sum.CPU+usage.CPU, sum.Resident+usage.Resident
		}
	}
	return sum
}

func microseconds(all time.Duration, rows int) float64 { return 1e6 * all.Seconds() / float64(rows) }
