package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// bulkRows of items, beside the trainer's usual rows, make a refill too large to hide on a link.
const bulkRows, bulkBytes = 8000, bulkRows * 256

// damage spoils the data folder of a stopped node. The backup is an older copy of it.
type damage func(folder, backup string) error

// eachFile rewrites every file, the identity and the list of relays too.
func eachFile(spoil func([]byte) []byte) damage {
	return func(folder, _ string) error {
		files, err := os.ReadDir(folder)
		for _, file := range files {
			path := filepath.Join(folder, file.Name())
			data, readErr := os.ReadFile(path)
			err = errors.Join(err, readErr, os.WriteFile(path, spoil(data), 0o600))
		}
		return err
	}
}

func flipABit(data []byte) []byte {
	data[len(data)/2] ^= 0x10
	return data
}

func restore(folder, backup string) error {
	return errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(backup)))
}

func TestDamagedDisksAreRefilledInsideTheRegion(t *testing.T) {
	// Beside other clusters it needs most of its timeout. As the only subtest of a test that is not parallel, it has the machine to itself.
	t.Run("alone", damageEachDisk)
}

func damageEachDisk(t *testing.T) {
	plan := smallest()
	plan.Copies = 2
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	ranker := newRanker(c.reader("europe"), trainer)
	relays, host := c.Relays["europe"], c.Hosts[0]
	c.publishBulk(trainer)
	backups := map[*local.Process]string{host: t.TempDir(), relays[0]: t.TempDir()}
	for node, backup := range backups {
		c.must(errors.Join(node.Stop(), os.CopyFS(backup, os.DirFS(node.Data)), node.Start()))
		c.awaitReadyz(node)
	}
	c.publishBulk(trainer)
	defer c.inBackground(func() error { return ranker.step(c.ctx) })() // the other host must answer throughout

	witness := newRanker(nil, trainer)
	for _, fault := range []struct {
		name     string
		victims  []*local.Process
		damage   damage
		detected bool
	}{
		{"flipped bits", []*local.Process{host, relays[0]}, eachFile(flipABit), true},
		{"short files", []*local.Process{host, relays[1]}, eachFile(func(data []byte) []byte { return data[:len(data)/2] }), true},
		{"old folders", []*local.Process{host, relays[0]}, restore, false},
		{"no folders", []*local.Process{host, relays[1]}, func(folder, _ string) error { return os.RemoveAll(folder) }, false},
		{"flipped bits on both relays", []*local.Process{host, relays[0], relays[1]}, eachFile(flipABit), true},
	} {
		t.Log(fault.name)
		for _, victim := range fault.victims {
			c.awaitAnswers(witness, victim)
		}
		crossed, published := c.crossed(), trainer.bytes
		// A node that serves drains for some seconds before it stops, so they are stopped together.
		var stops errgroup.Group
		for _, victim := range fault.victims {
			stops.Go(func() error { return errors.Join(victim.Stop(), fault.damage(victim.Data, backups[victim])) })
		}
		c.must(stops.Wait())
		c.must(trainer.step(c.ctx))
		for _, victim := range fault.victims {
			c.must(victim.Start())
		}
		c.must(trainer.step(c.ctx))
		for _, victim := range fault.victims {
			c.awaitAnswers(witness, victim)
			c.awaitReadyz(victim)
			if discarded := c.metric(victim, "freshet_checkpoint_discarded_total"); (discarded > 0) != fault.detected {
				t.Errorf("%s discarded %v files", victim.Name, discarded)
			}
		}
		c.awaitEqual(trainer)
		if extra := c.crossed() - crossed - float64(trainer.bytes-published); extra > bulkBytes/4 {
			t.Errorf("%.0f more bytes crossed into the region than were published", extra)
		}
		c.expectNothingToRepair()
	}
}

func TestWithoutRefillsRelaysTakeNoRowsFromHosts(t *testing.T) {
	plan := smallest()
	plan.Settings += "\nfeeds: {refill: off}"
	c := start(t, plan)
	trainer, relays := newTrainer(c.publisher("trainer")), c.Relays["europe"]
	c.publishBulk(trainer)
	c.expectNothingToRepair() // by its end, the host has a frontier that would tempt a relay
	witness, crossed := newRanker(nil, trainer), c.crossed()
	c.awaitAnswers(witness, c.Hosts[0])
	for _, relay := range relays {
		c.must(errors.Join(relay.Stop(), os.RemoveAll(relay.Data)))
	}
	c.must(errors.Join(relays[0].Start(), relays[1].Start()))
	c.awaitReadyz(relays[0])
	c.awaitReadyz(relays[1])
	c.must(trainer.step(c.ctx))
	c.awaitAnswers(witness, c.Hosts[0])
	c.awaitEqual(trainer)
	if again := c.crossed() - crossed; again < bulkBytes*3/4 {
		t.Errorf("only %.0f bytes crossed, so the rest came from the host", again)
	}
}

// publishBulk changes every bulk row, and waits for the hosts to have them.
func (c cluster) publishBulk(t *trainer) {
	batch := client.Batch{Table: "items"}
	for number := range bulkRows {
		name := rowName{"items", idOf(rowsInTable + number)}
		delete(t.weights, name) // a fresh value, which no coding can shrink much
		batch.IDs, batch.Values = append(batch.IDs, name.id), client.Encode(batch.Values, client.FP16, t.nudge(name, 128))
	}
	c.must(t.publish(c.ctx, batch))
	c.awaitEqual(t)
}

// awaitAnswers asks one host for every item until it answers. The witness
// holds that first answer to the promises, and to what the host said before.
func (c cluster) awaitAnswers(witness *ranker, process *local.Process) {
	c.t.Helper()
	ids := make([]uint64, rowsInTable+bulkRows)
	for number := range ids {
		ids[number] = idOf(number)
	}
	c.await(func() error {
		host, err := client.DialHost(c.ctx, process.Address, c.As(trust.Reader))
		if err != nil {
			return err
		}
		defer host.Close()
		rows, err := host.Lookup(c.ctx, "items", ids)
		if err == nil {
			c.must(witness.check(rows))
		}
		return err
	})
}

// expectNothingToRepair has every copy compared with the origin's, the relays' too.
func (c cluster) expectNothingToRepair() {
	c.t.Helper()
	c.must(c.AwaitReady(c.ctx))
	verified, err := client.Verify(c.ctx, local.Addresses(c.Origins), c.As(trust.Operator))
	c.must(err)
	for _, audit := range verified.Audits {
		if !audit.Complete || audit.RelayRowsMended+audit.HostRowsMended > 0 {
			c.t.Errorf("an audit is incomplete, or found wrong rows: %v", audit)
		}
	}
}
