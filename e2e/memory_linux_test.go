package e2e

import (
	"bytes"
	byteorder "encoding/binary"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/storage/store"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// These tests flip bits in the memory of running nodes, through /proc. All that they
// know of the code is that a stored row is its key, its version and its value, in a run.
const (
	keyBit     = 0
	versionBit = 64
	valueBit   = 128
)

var usersTable = row.NewTable("users", row.FP32, 4)

// startWithUsers starts a cluster that holds 200 users, each published by itself or with few others.
func startWithUsers(t *testing.T) (cluster, *trainer) {
	plan := smallest()
	plan.Binary, plan.Copies = plainBinary, 2 // the race detector's mappings are too large to search
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	for first := uint64(0); first < 200; first += 10 {
		var ids []uint64
		for id := range uint64(10) {
			ids = append(ids, first+id)
		}
		c.publishUsers(trainer, 1, ids, nil)
	}
	c.awaitEqual(trainer)
	return c, trainer
}

// storedRow is where a node has a row in memory.
type storedRow struct {
	node      *local.Process
	contents  []byte
	addresses []int64
}

// locate searches a node's memory for a user's row. That can take many seconds, so the node is left
// running. If it were stopped, its feeds would break, and their new sessions would find any earlier flips.
func (c cluster) locate(node *local.Process, t *trainer, id uint64) storedRow {
	c.t.Helper()
	latest := t.latest(rowName{"users", id})
	contents := byteorder.LittleEndian.AppendUint64(nil, uint64(usersTable.Key(id)))
	contents = append(byteorder.LittleEndian.AppendUint64(contents, latest.version), latest.value...)
	found := storedRow{node: node, contents: contents}
	c.await(func() (err error) {
		found.addresses, err = search(node.ID(), contents)
		return err
	})
	return found
}

func search(process int, wanted []byte) (addresses []int64, err error) {
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", process))
	if err != nil {
		return nil, err
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", process))
	if err != nil {
		return nil, err
	}
	defer memory.Close()
	for line := range strings.Lines(string(mappings)) {
		var start, end int64
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &access); err != nil || access != "rw-p" {
			continue
		}
		contents := make([]byte, end-start)
		_, _ = memory.ReadAt(contents, start) // what cannot be read holds no rows
		for at := bytes.Index(contents, wanted); at >= 0; at = bytes.Index(contents, wanted) {
			addresses = append(addresses, start+int64(at))
			contents[at] ^= 1 // so that the search goes on
		}
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("process %d does not hold the row", process)
	}
	return addresses, nil
}

// flipAt flips one bit of the row, at each of its addresses that has not been reused since.
func (c cluster) flipAt(stored storedRow, bit int) error {
	c.t.Helper()
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", stored.node.ID()), os.O_RDWR, 0)
	c.must(err)
	defer memory.Close()
	c.must(stored.node.Signal(syscall.SIGSTOP))
	defer func() { c.must(stored.node.Signal(syscall.SIGCONT)) }()
	flipped := false
	for _, address := range stored.addresses {
		contents := make([]byte, len(stored.contents))
		if _, err := memory.ReadAt(contents, address); err != nil || !bytes.Equal(contents, stored.contents) {
			continue
		}
		_, err := memory.WriteAt([]byte{contents[bit/8] ^ 1<<(bit%8)}, address+int64(bit/8))
		c.must(err)
		flipped = true
	}
	if !flipped {
		return fmt.Errorf("%s no longer has the row where it was found", stored.node.Name)
	}
	return nil
}

// flip flips one bit of a user's row, wherever the node has that row in memory.
func (c cluster) flip(node *local.Process, t *trainer, id uint64, bit int) {
	c.t.Helper()
	c.await(func() error { return c.flipAt(c.locate(node, t, id), bit) }) // a node that repairs an earlier flip moves its rows
}

// awaitUser waits until a host answers for a user. That first answer must be the row as it was last published.
func (c cluster) awaitUser(node *local.Process, t *trainer, id uint64) {
	c.t.Helper()
	rows := c.awaitUsers(node, []uint64{id})
	if want := t.latest(rowName{"users", id}); rows.Versions[0] != want.version || !bytes.Equal(rows.Value(0), want.value) {
		c.t.Fatalf("%s served user %d as %x at version %d, and not as %x at %d", node.Name, id, rows.Value(0), rows.Versions[0], want.value, want.version)
	}
}

func TestAVersionThatFlippedInARelayIsNotServedAndBlocksNoWrite(t *testing.T) {
	c, trainer := startWithUsers(t)
	for _, relay := range c.Relays["europe"] {
		c.flip(relay, trainer, 7, versionBit+60)
	}
	c.startEmpty(c.Hosts...)
	for _, host := range c.Hosts {
		c.awaitUser(host, trainer, 7)
	}
	c.awaitStatus(`europe-relay-\d.*check this machine's memory`)

	// Nothing reads this row before it is written again.
	for _, node := range append(c.Relays["europe"], c.Hosts...) {
		c.flip(node, trainer, 8, versionBit+59)
	}
	c.publishUsers(trainer, 2, []uint64{7, 8}, nil)
	c.awaitEqual(trainer)
}

func TestAHostServesNoFlippedBit(t *testing.T) {
	c, trainer := startWithUsers(t)
	host := c.Hosts[0]
	for id, bit := range []int{keyBit + 3, keyBit + 62, versionBit, versionBit + 22, versionBit + 50, versionBit + 63, valueBit + 9} {
		c.flip(host, trainer, uint64(id), bit)
		c.awaitUser(host, trainer, uint64(id))
	}
	c.awaitStatus(host.Name + `.*check this machine's memory`)

	c.publishUsers(trainer, 2, []uint64{20}, nil) // so that there is something to save
	c.awaitEqual(trainer)
	c.flip(host, trainer, 20, valueBit)
	c.must(host.Stop())
	c.must(host.Start())
	c.awaitReadyz(host)
	c.awaitUser(host, trainer, 20)
}

// forgeInMemory gives a user another value in a running node's store, under a good checksum, which follows the value.
func (c cluster) forgeInMemory(node *local.Process, t *trainer, id uint64, value []byte) {
	c.t.Helper()
	sealed := func(record []byte) []byte {
		return byteorder.LittleEndian.AppendUint32(bytes.Clone(record), store.RecordSum(record))
	}
	right := c.locate(node, t, id).contents
	addresses, err := search(node.ID(), sealed(right))
	c.must(err)
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", node.ID()), os.O_RDWR, 0)
	c.must(err)
	defer memory.Close()
	wrong := sealed(append(bytes.Clone(right[:valueBit/8]), value...))
	for _, address := range addresses {
		_, err := memory.WriteAt(wrong, address)
		c.must(err)
	}
}

func TestVerifyRepairsAHostThatSilentlyDiverged(t *testing.T) {
	plan := smallest()
	plan.Binary, plan.Dedicated = plainBinary, true // so that only the host can answer
	c := start(t, plan)
	trainer, host := newTrainer(c.publisher("trainer")), c.Hosts[0]
	c.must(trainer.publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: planted(4)}))
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
	c.forgeInMemory(host, trainer, 7, planted(5))

	response, err := client.Verify(c.ctx, local.Addresses(c.Origins), c.As(trust.Operator))
	c.must(err)
	repaired := uint64(0)
	for _, audit := range response.Audits {
		repaired += audit.HostRowsMended
		if !audit.Complete || audit.RelayRowsMended > 0 {
			t.Errorf("audit: %v", audit)
		}
	}
	if repaired != 1 {
		t.Errorf("mended %d rows on hosts, want 1", repaired)
	}
	if strings.Contains(host.Log(1000), "found damage in memory") {
		t.Error("the forged row failed its checksum, so the comparison of values was not tested")
	}
	c.must(trainer.checkHost(c.ctx, host.Address, c.As(trust.Reader)))
}

// The host's row is forged as if the leader had fed it already. Nobody runs verify, and the host does not restart.
func TestOutvotingALeaderRepairsTheHostsThatItFed(t *testing.T) {
	plan := smallest()
	plan.Binary = plainBinary
	c := start(t, plan)
	trainer, host := newTrainer(c.publisher("trainer")), c.Hosts[0]
	group, forge := c.plant(trainer)
	c.forgeInMemory(host, trainer, 7, planted(5))
	for _, node := range c.Origins {
		node.Kill() // so that there is an election, in which the first seat stands first
	}
	victim := c.Origins[group]
	forge(victim, 5)
	c.startAll(c.Origins...)
	stopTraining := c.inBackground(func() error { return trainer.step(c.ctx) })
	c.awaitWarning("member_outvoted", victim.Name)
	stopTraining()
	c.await(func() error {
		if repaired := c.metric(host, "freshet_rows_mended_total"); repaired != 1 {
			return fmt.Errorf("%v rows were mended on the host", repaired)
		}
		return nil
	})
	c.awaitEqual(trainer)
}

func TestVerifyRepairsAndReportsFlippedBits(t *testing.T) {
	c, trainer := startWithUsers(t)
	// All five flip at once, so that nothing but the audit has the time to find them.
	flips := map[int]storedRow{
		versionBit + 1:  c.locate(c.Relays["europe"][0], trainer, 1),
		keyBit + 40:     c.locate(c.Relays["europe"][0], trainer, 2),
		valueBit + 100:  c.locate(c.Relays["europe"][1], trainer, 3),
		versionBit + 61: c.locate(c.Hosts[0], trainer, 4),
		versionBit + 2:  c.locate(c.Hosts[1], trainer, 5),
	}
	for bit, stored := range flips {
		c.must(c.flipAt(stored, bit))
	}
	response, err := client.Verify(c.ctx, local.Addresses(c.Origins), c.As(trust.Operator))
	c.must(err)
	var repaired uint64
	for _, audit := range response.Audits {
		repaired += audit.RelayRowsMended + audit.HostRowsMended
		if !audit.Complete {
			t.Errorf("the audit of %s is incomplete", audit.Relay)
		}
	}
	if repaired != 5 {
		t.Errorf("verify reports %d mended rows, of 5", repaired)
	}
	c.awaitEqual(trainer)
}

func TestAnOriginNodeFeedsNoFlippedBit(t *testing.T) {
	c, trainer := startWithUsers(t)
	for _, node := range c.Origins { // all three, so that no majority can help
		c.flip(node, trainer, 7, versionBit+60)
		c.flip(node, trainer, 8, valueBit)
	}
	c.startEmpty(append(c.Relays["europe"], c.Hosts...)...)
	c.awaitUser(c.Hosts[0], trainer, 7)
	c.awaitUser(c.Hosts[0], trainer, 8)
	c.awaitStatus(`origin-\d.*check this machine's memory`)
	c.publishUsers(trainer, 2, []uint64{7, 8}, nil)
	c.awaitEqual(trainer)
}
