package e2e

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// These tests plant a wrong value under good checksums, as a bit does that flips on its way into a store or a checkpoint.

func TestAHostServesNoWrongRowThatItLoadedFromItsDisk(t *testing.T) {
	c := start(t, smallest())
	trainer, host := newTrainer(c.publisher("trainer")), c.Hosts[0]
	c.must(trainer.publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: planted(4)}))
	c.publishUsers(trainer, 1, hundredUsers(1000), nil)
	c.awaitEqual(trainer)
	c.must(host.Stop())
	c.forge(host, planted(4), planted(5))
	c.must(host.Start())
	if rows := c.awaitUsers(host, []uint64{7}); !bytes.Equal(rows.Value(0), planted(4)) {
		t.Errorf("[1 2 3 4] was published, and %s serves %v", host.Name, client.Decode(nil, client.FP32, rows.Value(0)))
	}
}

// Both relays load the wrong row, so they agree with each other, and they fill a host that has no disk of its own.
func TestARegionServesNoWrongRowThatItsRelaysLoaded(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: planted(4)}))
	c.publishUsers(trainer, 1, hundredUsers(1000), nil)
	c.awaitEqual(trainer)
	relays := c.Relays["europe"]
	for _, relay := range relays {
		c.must(relay.Stop())
		c.forge(relay, planted(4), planted(5))
	}
	c.Hosts[0].Kill()
	c.startAll(relays...)
	c.startEmpty(c.Hosts[0])
	for _, node := range c.Serving("europe") {
		if rows := c.awaitUsers(node, []uint64{7}); !bytes.Equal(rows.Value(0), planted(4)) {
			t.Errorf("[1 2 3 4] was published, and %s serves %v", node.Name, client.Decode(nil, client.FP32, rows.Value(0)))
		}
	}
	for _, relay := range relays {
		if repaired := c.metric(relay, "freshet_rows_mended_total"); repaired != 1 {
			t.Errorf("%s mended %v rows, and one was forged", relay.Name, repaired)
		}
	}
}

// Publishing the row again is the way out that `freshet status` names.
func TestMembersThatDifferAnswerNoReadUntilTheRowIsPublishedAgain(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	_, forge := c.plant(trainer)
	for _, node := range c.Origins {
		node.Kill()
	}
	for i, node := range c.Origins {
		forge(node, float32(5+i))
	}
	c.startAll(c.Origins...)
	origin, err := client.DialOrigin(c.ctx, local.Addresses(c.Origins), c.As(trust.Trainer))
	c.must(err)
	defer origin.Close()
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	if rows, err := origin.Read(ctx, "users", []uint64{7}); err == nil {
		t.Errorf("the origin answers a read with %v", rows)
	}
	c.must(trainer.publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: planted(8)}))
	c.awaitEqual(trainer)
}

// The origin knows that its members differ, and that it cannot tell which is right.
func TestMembersThatDifferFeedNoRowThatWasNeverPublished(t *testing.T) {
	c := start(t, smallest())
	_, forge := c.plant(newTrainer(c.publisher("trainer")))
	for _, node := range c.Origins {
		node.Kill()
	}
	for i, node := range c.Origins {
		forge(node, float32(5+i))
	}
	c.startAll(c.Origins...)
	for _, node := range c.Origins {
		c.awaitWarning("members_differ", node.Name)
	}
	c.startEmpty(c.Serving("europe")...)
	var rows *client.Rows
	if err := c.passesWithin(time.Minute, func() (err error) {
		rows, err = c.lookUpOnce(c.Hosts[0], "users", []uint64{7})
		return err
	}); err != nil {
		t.Logf("the host refuses, which keeps the promise: %v", err)
	} else if !bytes.Equal(rows.Value(0), planted(4)) {
		t.Errorf("[1 2 3 4] was published, and %s serves %v", c.Hosts[0].Name, client.Decode(nil, client.FP32, rows.Value(0)))
	}
}

// The host is within the bound when it reads the row. Its answer is then held up, as by a pause or by retransmissions.
func TestAClientTakesNoAnswerThatHasPassedTheBoundOnItsWay(t *testing.T) {
	const bound = 10 * time.Second
	plan := smallest()
	plan.Cuttable = true
	plan.Settings += "\nstaleness: {target: 6s, bound: 10s}"
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, []uint64{7}, nil)
	c.awaitEqual(trainer)
	cable := c.cableTo(c.Hosts[0].Address)
	host, err := client.DialHost(c.ctx, cable.address, c.As(trust.Reader))
	c.must(err)
	defer host.Close()

	c.SetCut("europe", c.Origins, true)
	c.publishUsers(trainer, 2, []uint64{7}, nil)
	replaced := time.Now()
	time.Sleep(bound * 7 / 10)
	cable.held.Lock()
	time.AfterFunc(bound*4/10, cable.held.Unlock)
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	rows, err := host.Lookup(ctx, "users", []uint64{7})
	if age := time.Since(replaced); err == nil && age > bound && rows.Versions[0] < trainer.latest(rowName{"users", 7}).version {
		t.Errorf("Lookup returned a row that had been replaced %v before, under a bound of %v", age.Round(time.Second/10), bound)
	}
}

// foreignHost is a host's folder from 5d53c00, the last version of Freshet without ids. It belongs to another
// cluster than foldersWithoutIDs, of the same name. Its users 50 to 149 are {-1, -1, -1, -1}.
const foreignHost = "testdata/host-of-another-cluster"

func TestAnUpgradedClusterServesNoRowOfAnotherClustersFolder(t *testing.T) {
	plan := smallest()
	plan.NoInit = true
	c := start(t, plan)
	folders, host := map[*local.Process]string{}, c.Hosts[0]
	for _, node := range c.Processes() {
		folders[node] = filepath.Join(foldersWithoutIDs, node.Name)
	}
	c.restartOn(folders, c.Processes()...)
	c.resume() // relays load no file that lacks an id, so they can witness nothing
	c.awaitUsers(host, []uint64{0})
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(1000), nil)
	c.await(func() error {
		if !c.id().Upgraded() {
			return errors.New("the cluster has no id yet")
		}
		return nil
	})

	c.restartOn(map[*local.Process]string{host: foreignHost}, host)
	foreign := client.Encode(nil, client.FP32, []float32{-1, -1, -1, -1})
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if rows, err := c.lookUpOnce(host, "users", []uint64{0, 60, 120}); err == nil && (!rows.Found[0] || bytes.Equal(rows.Value(1), foreign) || rows.Found[2]) {
			t.Fatalf("this cluster has users 0 to 99, but %s finds %v of users 0, 60 and 120, and serves 60 as %v; status warns: %v",
				host.Name, rows.Found, client.Decode(nil, client.FP32, rows.Value(1)), c.status().Warnings)
		}
	}
}
