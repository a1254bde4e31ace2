package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// startBesideV2 has base live with weights of 1, and v2 ready with weights of 2.
func startBesideV2(t *testing.T) cluster {
	plan := smallest()
	plan.Settings = rankerSettings
	c := start(t, plan)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.mustCommand("release", "create", "v2")
	c.mustCommand("import", c.checkpointOf(2, 100, 4), "--release", "v2")
	c.mustCommand("release", "complete", "v2")
	c.awaitStatus(`v2 +complete +ready`)
	return c
}

func TestAfterASwitchANameMustSayItsRelease(t *testing.T) {
	c := startBesideV2(t)
	host, err := client.DialHost(c.ctx, c.Hosts[0].Address, c.As(trust.Reader))
	c.must(err)
	defer host.Close()
	lookUp := func(table string) error {
		_, err := host.Lookup(c.ctx, table, []uint64{1})
		return err
	}
	c.await(func() error {
		if err := lookUp("items"); err != nil || !c.status().Releases[0].Regions[0].ReadUnnamed {
			return errors.Join(err, errors.New("the status knows of no lookup without a release"))
		}
		return nil
	})
	c.checkCommandRefused("name no release", "release", "promote", "v2", "--when-ready")
	c.checkCommandRefused("--region is empty", "release", "promote", "v2", "--force", "--region", "")
	c.mustCommand("release", "promote", "v2", "--force", "--when-ready")
	c.awaitHostRefusal(c.Hosts[0], "items", "ask for items@v2 or items@base")
	c.must(lookUp("items@base"))

	trainer := c.publisher("trainer")
	for _, b := range []client.Batch{
		{Table: "items", IDs: []uint64{500}, Weights: make([]float32, 4), Paced: true},
		{Table: "items", Deletes: []uint64{500}},
	} {
		if _, err := trainer.Publish(c.ctx, b); !strings.Contains(fmt.Sprint(err), "items@base or items@v2") {
			t.Errorf("%+v names no release, and got: %v", b, err)
		}
		b.Table = "items@base"
		_, err := trainer.Publish(c.ctx, b)
		c.must(err)
	}
	c.mustCommand("import", c.checkpointOf(3, 100, 4), "--release", "base")

	c.retire("items", true)
	exported, err := c.origin().ConfirmedTables(c.ctx)
	if !strings.Contains(fmt.Sprint(exported), "items@v2") {
		t.Errorf("an export would lack a retired table that is still served: %v, %v", exported, err)
	}
	c.checkCommandRefused("items@base or items@v2", "drop", "items", "--accept-data-loss")
	c.mustCommand("drop", "items@v2", "--accept-data-loss")
	c.mustCommand("drop", "items@base", "--accept-data-loss")
	c.awaitRegionRows(2 * 3) // the towers, each with a layout and a tag
}

func TestAnInterruptedImportKeepsItsReleaseFromGoingLive(t *testing.T) {
	c := startBesideV2(t)
	c.mustCommand("release", "create", "v3")
	checkpoint := c.checkpointOf(3, 50_000, 4)
	for _, release := range []string{"v2", "v3"} {
		importing := c.launch("import", checkpoint, "--release", release, "--rate", "100kbps")
		c.await(func() error {
			for _, told := range c.describe(c.Origins[0]).Releases {
				if told.Name == release && len(told.UnfinishedLoads) > 0 {
					return nil
				}
			}
			return errors.New("no import is on record")
		})
		c.must(importing.Process.Kill())
		_ = importing.Wait() // it was killed
		c.must(os.Rename(c.checkpointOf(3, 100, 4), checkpoint))
		c.mustCommand("import", checkpoint, "--release", release) // other rows from the same path
		c.must(os.Rename(c.checkpointOf(3, 50_000, 4), checkpoint))
		c.mustCommand("import", checkpoint, "--release", release, "--writer", "another") // which would not have stopped the first
		c.checkCommandRefused("has not finished", "release", "complete", release)
		c.checkCommandRefused("has not finished", "release", "promote", release)
		c.mustCommand("import", checkpoint, "--release", release)
		c.mustCommand("release", "complete", release)
	}
}

func TestASecondCompletionCoversTheRowsSinceTheFirst(t *testing.T) {
	c := startBesideV2(t)
	c.must(c.SetBudget(c.ctx, "europe", 100e3))
	more := client.Batch{Table: "items@v2", Paced: true}
	for id := range uint64(100_000) {
		more.IDs = append(more.IDs, 100+id)
		more.Weights = append(more.Weights, 1/float32(id+1), 2/float32(id+2), 3/float32(id+3), float32(id))
	}
	_, err := c.publisher("trainer").Publish(c.ctx, more)
	c.must(err)
	c.mustCommand("release", "complete", "v2")
	c.checkCommandRefused("not ready in europe", "release", "promote", "v2")
	c.must(c.SetBudget(c.ctx, "europe", 1e9))
	c.awaitStatus(`v2 +complete +ready`)
}

func TestARetirementSeesALookupFromJustBeforeIt(t *testing.T) {
	c := startBesideV2(t)
	reader := c.reader("europe")
	c.awaitRanking(2, func() *client.Reader { return reader.InRelease("v2") })
	c.checkCommandRefused("have read release v2", "release", "retire", "v2")
}

func TestEveryOriginNodeTellsOfATTLThatOnlyItsFileLacks(t *testing.T) {
	c := start(t, withUserLimits("ttl: 2m"))
	c.restartEdited(c.Origins[:1], "ttl: 2m", "ttl: off")
	c.awaitReadyz(c.Origins[0])
	c.awaitEachLeadsItsOwnGroup()
	origin := c.origin()
	c.await(func() error {
		if !origin.HasTTL("users") {
			return errors.New("an import would renew no row")
		}
		return nil
	})
}

func TestNoReleaseChangesWhileTheOriginMayBeOnABackup(t *testing.T) {
	c := startBesideV2(t)
	c.mustCommand("release", "create", "v3")
	c.stopAll(c.Relays["europe"]...)
	for _, node := range c.Origins {
		node.Kill()
	}
	c.startAll(c.Origins...)
	origin := c.origin()
	c.await(func() error {
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		defer cancel()
		_, err := origin.ConfirmedTables(ctx)
		return err
	})
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	if origin.RetireRelease(ctx, &freshetv1.RetireReleaseRequest{Name: "v3", OnlyIfLoading: true}) == nil {
		t.Error("the release was aborted")
	}
	c.awaitStatus(`v3 +loading`)
}

func TestAReleaseIsHeldWhileItIsRolledBack(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.awaitRanking(1, c.reader("europe").Live)
	c.mustCommand("release", "create", "v2", "--share", "0.0001%")
	c.mustCommand("import", c.checkpointOf(2, 50_000, 4), "--release", "v2", "--unpaced")
	point := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(3, 50_000, 4), "--release", "v2", "--unpaced")
	rollback := c.launch("rollback", "--release", "v2", "--to", point)
	defer func() { _ = errors.Join(rollback.Process.Kill(), rollback.Wait()) }()
	c.awaitStatus("its rollback to .* is running")
	c.checkCommandRefused("is being rolled back", "release", "complete", "v2")
	c.checkCommandRefused("is being rolled back", "release", "promote", "v2", "--when-ready")
	c.checkCommandRefused("is being rolled back", "release", "abort", "v2")
}

func TestWhatACutOffRegionVouchesFor(t *testing.T) {
	plan := smallest()
	plan.Settings = rankerSettings + "\nstaleness: {target: 60s, bound: 15m}" + adsModel + "\n    staleness: {target: 4s, bound: 10s}"
	c := start(t, plan)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.awaitItemsOnEveryHost("items", 1)
	c.stopAll(c.Origins...)
	host := freshetv1.NewLookupServiceClient(c.dial(c.Hosts[0].Address))
	c.await(func() error {
		_, err := host.Lookup(c.ctx, &freshetv1.LookupRequest{Table: "new@ads", Ids: []uint64{1}})
		if status.Code(err) != codes.Unavailable {
			return fmt.Errorf("past its model's bound, a table that the host has not heard of got: %v", err)
		}
		if !c.describe(c.Relays["europe"][0]).ReleasesUnconfirmed {
			return errors.New("a relay still vouches for the live release")
		}
		return nil
	})
	c.awaitRanking(1, c.reader("europe").Live) // the hosts still do
}

// Each version that drops a table ends the sessions that feed the live release.
func TestARetirementDropsAllItsTablesAtOneVersion(t *testing.T) {
	plan := smallest()
	plan.Settings = strings.Replace(settings, "groups: 3", "groups: 1", 1)
	c := start(t, plan)
	c.train(newTrainer(c.publisher("trainer")))
	c.mustCommand("release", "create", "v2")
	c.mustCommand("release", "complete", "v2", "--force")
	c.awaitCommand("release", "promote", "v2", "--force")
	c.mustCommand("release", "retire", "base", "--force")
	versions := regexp.MustCompile(`dropping a table.* version=(\d+)`).FindAllStringSubmatch(c.leaderOf(0).Log(1000), -1)
	if len(versions) < 2 || versions[0][1] != versions[len(versions)-1][1] {
		t.Errorf("the tables were dropped at %q", versions)
	}
}

func TestARegionThatIsPutBackFollowsALaterPromotionInAllRegions(t *testing.T) {
	plan := smallest()
	plan.Settings, plan.Regions = rankerSettings, []string{"asia", "europe"}
	c := start(t, plan)
	awaitLive := func(want string) {
		c.await(func() error {
			got := ""
			for _, release := range c.describe(c.Origins[0]).Releases {
				got += fmt.Sprint(release.Name, release.LiveIn)
			}
			if got != want {
				return fmt.Errorf("got %s, want %s", got, want)
			}
			return nil
		})
	}
	c.fillRelease("v2", 2)
	c.mustCommand("release", "complete", "v2")
	c.awaitCommand("release", "promote", "v2", "--region", "asia")
	withAsia, err := os.ReadFile(c.ConfigPath)
	c.must(errors.Join(err, c.RemoveRegion("asia")))
	awaitLive("base[europe]v2[]")
	c.mustCommand("release", "promote", "base", "--when-ready") // since some node's file may still list asia
	c.must(errors.Join(os.WriteFile(c.ConfigPath+".new", withAsia, 0o644), os.Rename(c.ConfigPath+".new", c.ConfigPath), c.SpreadConfig()))
	awaitLive("base[asia europe]v2[]")
}
