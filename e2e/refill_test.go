package e2e

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"sync"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// corrupt rewrites a stopped host's checkpoints, so that it will offer lies under its own certificate.
func (c cluster) corrupt(host *local.Process) {
	folder, err := disk.OS(host.Data)
	c.must(err)
	for p := range 6 {
		name, label := fmt.Sprintf("partition-%04d", p), fmt.Sprintf("e2e: partition %d of 6 in 3 groups, cluster %s", p, c.id())
		contents, err := readCheckpoint(host, name, label)
		c.must(err)
		rows, err := rowset.Load(bytes.NewReader(contents))
		c.must(err)
		plantLies(rows)
		c.must(checkpoint.Write(folder, name, label, func(w io.Writer) error {
			_, err := rows.Save(w, new(sync.Mutex))
			return err
		}))
		rows.Close()
	}
}

// plantLies claims a frontier that is an hour ahead, and a drop, and changes one row in fifty.
func plantLies(rows *rowset.Set) {
	rows.Advance(rows.Frontier + 3600*row.PerSecond)
	rows.Table(row.NewTable("tower", row.FP32, 0)).SetDropped(rows.Frontier)
	count := 0
	for _, table := range rows.Tables() {
		for slot := range table.Scan(row.Range{}.Keys()) {
			r := table.Row(slot)
			if count++; r.Deleted() || table.ID().Dense() {
				continue
			}
			switch count % 200 {
			case 0: // another value, under the true version
				table.Set(slot, r.Version, append([]byte{^r.Value[0]}, r.Value[1:]...))
			case 1: // a version that would block every later write
				table.Set(slot, rows.Frontier, r.Value)
			case 2: // a row that never existed, in the same partition
				table.Set(table.Insert(r.Key-6), r.Version, r.Value)
			case 3:
				table.Set(slot, rows.Frontier, nil)
			}
		}
	}
}

func (c cluster) startEmpty(nodes ...*local.Process) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		c.must(os.RemoveAll(node.Data))
		c.must(node.Start())
	}
}

func TestRelaysTakeOnlyPublishedRowsFromALyingHost(t *testing.T) {
	plan := smallest()
	plan.Copies = 2
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.change(c.ctx, rowsInTable))
	c.awaitEqual(trainer)
	liar, honest := c.Hosts[0], c.Hosts[1]
	c.must(liar.Stop())
	c.corrupt(liar)
	c.must(liar.Start())

	// On this link the relays need ten seconds to load, so they hear from the liar first.
	c.must(c.SetBudget(c.ctx, "europe", tightBudget))
	c.startEmpty(c.Relays["europe"][0], c.Relays["europe"][1], honest)
	c.awaitReadyz(honest)
	c.must(trainer.checkHost(c.ctx, honest.Address, c.As(trust.Reader)))
	c.awaitStatus(`europe-relay-\d.*refused rows from host ` + liar.Name)
	c.must(c.SetBudget(c.ctx, "europe", plan.Budget))
	c.must(trainer.change(c.ctx, rowsInTable))
	c.await(func() error { return trainer.checkHost(c.ctx, honest.Address, c.As(trust.Reader)) })
}
