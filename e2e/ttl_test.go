package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// awaitExpiry waits until the status of the users' expiry is as wanted.
func (c cluster) awaitExpiry(wanted func(*freshetv1.ExpiryStatus) bool) {
	c.t.Helper()
	c.await(func() error {
		status, err := c.askStatus()
		if err != nil || len(status.Tables) == 0 || !wanted(status.Tables[0].Expiry) {
			return fmt.Errorf("the tables are %v: %v", status.GetTables(), err)
		}
		return nil
	})
}

func TestForgottenRowsExpireOnTheOperatorsWordAndATrainedRowStays(t *testing.T) {
	// The one row that is trained keeps its bytes, and two groups get no publishes at all.
	c := start(t, withUserLimits("ttl: 5s"))
	publisher, reader := c.publisher("trainer"), c.reader("europe")
	c.publishNorm(publisher, 0, 300, 1)
	stopTraining := c.inBackground(func() error {
		_, err := publisher.Publish(c.ctx, usersOfNorm(0, 1, 1))
		return err
	})
	c.awaitExpiry(func(e *freshetv1.ExpiryStatus) bool { return e.GetHeldRows() == 299 })
	stopTraining()
	c.awaitStatus("users: 299 rows have outlived the ttl at once.*`freshet expire users --accept-data-loss`")
	if output, err := c.command("expire", "users"); err == nil || !strings.Contains(output, "--accept-data-loss") {
		t.Fatalf("with no confirmation: %v: %s", err, output)
	}
	if output, err := c.command("expire", "items", "--accept-data-loss"); err == nil || !strings.Contains(output, "has no ttl") {
		t.Fatalf("for a table with no ttl: %v: %s", err, output)
	}

	// Nothing is trained from here on, so a new leader can know that the rows are due only from the log.
	c.must(errors.Join(c.Origins[0].Stop(), c.Origins[0].Start()))
	c.awaitExpiry(func(e *freshetv1.ExpiryStatus) bool { return e.GetHeldRows() == 299 })
	c.awaitNorm(reader, 0, 300, 1)

	c.publishNorm(publisher, 1, 10, 1) // they were due, and are published just in time
	c.await(func() error {
		c.mustCommand("expire", "users", "--accept-data-loss")
		if rows := c.status().Regions[0].Rows; rows != 10 {
			return fmt.Errorf("the region has %d rows", rows)
		}
		return nil
	})
	c.awaitNorm(reader, 10, 300, 0)
	c.awaitNorm(reader, 0, 10, 1)
}

func TestOneNodesShortTTLExpiresNothing(t *testing.T) {
	c := start(t, withUserLimits("ttl: 2m, max_expiry_share: 1"))
	c.restartEdited(c.Origins[:1], "ttl: 2m", "ttl: 1s")
	c.awaitStatus(`users: has the limits {.*} on some origin nodes`)
	c.awaitStatus(c.Origins[0].Name + ` +\S+ +up +\d`) // it leads a group
	publisher := c.publisher("trainer")
	c.publishNorm(publisher, 0, 300, 1)
	stopTraining := c.inBackground(func() error {
		_, err := publisher.Publish(c.ctx, usersOfNorm(0, 10, 1))
		return err
	})
	defer stopTraining() // before the test's end cancels a publish
	c.awaitExpiry(func(e *freshetv1.ExpiryStatus) bool { return e.GetTrained().AsDuration() >= 4*time.Second })
	rows, err := c.origin().Read(c.ctx, "users", usersOfNorm(0, 300, 1).IDs)
	c.must(err)
	for id, published := range rows {
		if published.Value == nil {
			t.Fatalf("user %d has expired", id)
		}
	}
}

func TestAnImportRenewsTheRowsThatItFindsRight(t *testing.T) {
	c := start(t, smallest())
	before, err := c.publisher("trainer").Publish(c.ctx, usersOfNorm(0, 1, 1))
	c.must(err)
	export, origin := t.TempDir(), c.origin()
	c.mustCommand("export", export)
	c.writeEdited(c.ConfigPath, "{name: users,", "{name: users, ttl: 1h,")
	c.await(func() error {
		c.mustCommand("import", export)
		rows, err := origin.Read(c.ctx, "users", []uint64{0})
		if err == nil && rows[0].Version == before[0] {
			err = errors.New("the row has its old version")
		}
		return err
	})
}

func TestAReleaseOfASecondModelHasItsOwnGuardsAndTTL(t *testing.T) {
	plan := smallest()
	plan.Settings += `
models:
  - name: shop
    share: 30%
    tables:
      - {name: users, format: fp32, dimension: 4, max_norm: 5, releases: [{name: shop-2, ttl: 2s, max_expiry_share: 1}]}`
	c := start(t, plan)
	c.mustCommand("release", "create", "shop-2", "--model", "shop")
	c.mustCommand("release", "complete", "shop-2", "--force")
	c.await(func() error {
		_, err := c.command("release", "promote", "shop-2")
		return err
	})
	publisher := c.publisher("trainer")
	publish := func(rows uint64, norm float32) error {
		b := usersOfNorm(0, rows, norm)
		b.Table = "users@shop-2"
		_, err := publisher.Publish(c.ctx, b)
		return err
	}
	c.await(func() error { return publish(300, 1) })
	var refusal *client.GuardError
	if err := publish(1, 6); !errors.As(err, &refusal) || refusal.Table != "users@shop-2" {
		t.Fatalf("a row over the model's limit: %v", err)
	}

	origin := c.origin()
	c.await(func() error {
		c.must(publish(1, 1))
		rows, err := origin.Read(c.ctx, "users@shop-2", usersOfNorm(0, 300, 1).IDs)
		for id, published := range rows {
			if (published.Value != nil) != (id == 0) {
				return fmt.Errorf("user %d is %v", id, published.Value)
			}
		}
		return err
	})
}
