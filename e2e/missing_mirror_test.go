package e2e

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestADeadMirrorIsMissedAfterARestartAndAFullOriginDoesNotWaitForIt(t *testing.T) {
	c := start(t, withUserLimits("ttl: 4s, max_expiry_share: 1"))
	var nodes []freshetv1.WriterServiceClient
	for _, origin := range c.Origins {
		nodes = append(nodes, freshetv1.NewWriterServiceClient(c.dial(origin.Address)))
	}
	var isDead atomic.Bool
	defer c.inBackground(func() error {
		for _, node := range nodes {
			for _, writer := range []string{"survivor", "victim"} {
				if writer == "survivor" || !isDead.Load() {
					node.ReportMirror(c.ctx, &freshetv1.ReportMirrorRequest{Writer: writer, Epoch: 1, Tables: []string{"users"}}) // a node may be down
				}
			}
		}
		return nil
	})()
	publisher := c.publisher("trainer")
	stopTraining := c.inBackground(func() error {
		_, err := publisher.Publish(c.ctx, usersOfNorm(0, 1, 1))
		return err
	})
	c.awaitExpiry(func(e *freshetv1.ExpiryStatus) bool { return e.GetTrained().GetSeconds() >= 1 })
	stopTraining()
	isDead.Store(true)
	const warning = `users: the clock of its ttl is stopped .* 1 of its mirrors .*"victim"`
	c.awaitStatus(warning)
	for _, origin := range c.Origins {
		c.must(errors.Join(origin.Stop(), origin.Start()))
	}
	c.awaitStatus(warning)

	c.fill(publisher)
	next := uint64(10_000)
	c.await(func() error {
		next += 10
		_, err := publisher.Publish(c.ctx, usersOfNorm(next, next+10, 1))
		return err
	})
}

func TestAMirrorWhoseCloseWasAnsweredIsNotMissedAfterARestart(t *testing.T) {
	c := start(t, withUserLimits("ttl: 4s, max_expiry_share: 1"))
	var nodes []freshetv1.WriterServiceClient
	for _, origin := range c.Origins {
		nodes = append(nodes, freshetv1.NewWriterServiceClient(c.dial(origin.Address)))
	}
	report := func(writer string, tables ...string) (failures error) {
		for _, node := range nodes {
			_, err := node.ReportMirror(c.ctx, &freshetv1.ReportMirrorRequest{Writer: writer, Epoch: 1, Tables: tables})
			failures = errors.Join(failures, err)
		}
		return failures
	}
	defer c.inBackground(func() error { report("survivor", "users"); return nil })() // a node may be down
	stopReporting := c.inBackground(func() error { return errors.Join(report("closed", "users"), report("victim", "users")) })
	publisher := c.publisher("trainer")
	stopTraining := c.inBackground(func() error {
		_, err := publisher.Publish(c.ctx, usersOfNorm(0, 1, 1))
		return err
	})
	c.awaitExpiry(func(e *freshetv1.ExpiryStatus) bool { return e.GetTrained().GetSeconds() >= 1 })
	stopTraining()
	stopReporting()
	c.await(func() error { return report("closed") })
	for _, origin := range c.Origins {
		origin.Kill()
	}
	for _, origin := range c.Origins {
		c.must(origin.Start())
	}
	c.awaitStatus(`users: the clock of its ttl is stopped .* 1 of its mirrors .*"victim"`)
}

func TestALoneMirrorIsMissedBesideAPlainPublisherAndGivingItUpKeepsHeldRows(t *testing.T) {
	c := start(t, withUserLimits("ttl: 2s"))
	publisher := c.publisher("plain")
	c.publishNorm(publisher, 0, 300, 1)
	defer c.inBackground(func() error {
		_, err := publisher.Publish(c.ctx, usersOfNorm(0, 1, 1))
		return err
	})()
	c.awaitExpiry(func(e *freshetv1.ExpiryStatus) bool { return e.GetHeldRows() >= 299 })
	for _, origin := range c.Origins {
		request := &freshetv1.ReportMirrorRequest{Writer: "victim", Epoch: 1, Tables: []string{"users"}}
		_, err := freshetv1.NewWriterServiceClient(c.dial(origin.Address)).ReportMirror(c.ctx, request)
		c.must(err)
	}
	c.awaitStatus(`(?s)users: the clock of its ttl is stopped [^\n]*"victim".*users: \d+ rows have outlived the ttl at once`)

	if output := c.mustCommand("expire", "users", "--accept-data-loss"); !strings.Contains(output, "no longer waits") || !strings.Contains(output, "still held") {
		t.Fatalf("the first run says: %s", output)
	}
	trained := c.status().Tables[0].Expiry.GetTrained().GetSeconds()
	c.awaitExpiry(func(e *freshetv1.ExpiryStatus) bool {
		return e.GetTrained().GetSeconds() > trained+1 && e.GetHeldRows() >= 299
	})
	if output := c.mustCommand("expire", "users", "--accept-data-loss"); !strings.Contains(output, "will be deleted") {
		t.Fatalf("the second run says: %s", output)
	}
}
