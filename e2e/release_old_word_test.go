package e2e

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

// completeAgainWith publishes one more row of v2, and says again that the release is complete.
func (c cluster) completeAgainWith(id uint64) {
	_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "items@v2", Paced: true, IDs: []uint64{id}, Weights: []float32{2, 2, 2, 2}})
	c.must(err)
	c.mustCommand("release", "complete", "v2")
}

// The model has no bound, so that the host never becomes stale, and its relays restart, so that they have not heard from it.
func TestAHostThatIsCutOffBetweenTwoCompletionsServesNoPartAfterTheSwitch(t *testing.T) {
	const lateRow = 100
	plan := smallest()
	plan.Settings = rankerSettings + "\nstaleness: {target: 60s, bound: off}"
	c := start(t, plan)
	c.mustCommand("release", "create", "v2")
	c.mustCommand("import", c.checkpointOf(2, 100, 4), "--release", "v2")
	c.mustCommand("release", "complete", "v2")
	c.awaitItemsOnEveryHost("items@v2", 2)
	host, relays := c.Hosts[0], c.Relays["europe"]
	c.must(host.Signal(syscall.SIGSTOP))
	for _, relay := range relays {
		relay.Kill()
		c.must(relay.Start())
	}
	c.completeAgainWith(lateRow)
	c.awaitCommand("release", "promote", "v2")
	for _, relay := range relays {
		c.must(relay.Signal(syscall.SIGSTOP))
	}
	c.must(host.Signal(syscall.SIGCONT))
	lookUp := func() error {
		rows, err := c.lookUpOnce(host, "items@v2", []uint64{0, lateRow})
		if err == nil && slices.Contains(rows.Found, false) {
			t.Fatalf("the host serves a part of the live release: found %v", rows.Found)
		}
		return err
	}
	if err := lookUp(); !strings.Contains(fmt.Sprint(err), "cannot tell whether it has all of release v2") {
		t.Errorf("the host that is cut off gave: %v", err)
	}
	for _, relay := range relays {
		c.must(relay.Signal(syscall.SIGCONT))
	}
	c.await(lookUp)
}

func TestASwitchWaitsOutTheWordsFromBeforeASecondCompletion(t *testing.T) {
	c := startBesideV2(t)
	began := time.Now()
	c.completeAgainWith(100)
	c.awaitCommand("release", "promote", "v2")
	if waited := time.Since(began); waited < 10*time.Second {
		t.Errorf("the region switched after %v, while a host that was cut off could still vouch for the first completion", waited)
	}
}

func TestAReaderKeepsItsCanaryWhileTheRegionIsCutOff(t *testing.T) {
	c := startBesideV2(t)
	canary := func() *client.Reader { return c.reader("europe").InRelease("v2") }
	c.awaitRanking(2, canary)
	c.stopAll(c.Origins...)
	c.awaitHostRefusal(c.Hosts[0], "items@v2", "has not heard from the origin")
	c.awaitRanking(2, canary)
	c.awaitItemsOnEveryHost("items", 1) // the live release needs no revision
}
