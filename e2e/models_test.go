package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// adsModel has the same tables as rankerSettings.
const adsModel = `
models:
  - name: ads
    tables:
      - {name: items, format: fp32, dimension: 4}
      - {name: tower, format: fp32, dense: true}`

func (c cluster) addAdsModel() {
	c.t.Helper()
	c.writeEdited(c.ConfigPath, "\norigin:", adsModel+"\norigin:")
	c.awaitTableKnown("items@ads", c.Origins)
}

func (c cluster) modelReader(reader *client.Reader, model string) (lent *client.Reader) {
	c.t.Helper()
	c.await(func() (err error) {
		lent, err = reader.InModel(model)
		return err
	})
	if lent.Model() != model {
		c.t.Fatalf("a reader of %s has release %s", model, lent.Release())
	}
	return lent
}

// awaitItemsOnEveryHost checks the first weight of some rows of a table that checkpointOf has filled.
func (c cluster) awaitItemsOnEveryHost(table string, want float32) {
	c.t.Helper()
	for _, node := range c.Serving("europe") {
		c.await(func() error {
			host, err := client.DialHost(c.ctx, node.Address, c.As(trust.Reader))
			if err != nil {
				return err
			}
			defer host.Close()
			rows, err := host.Lookup(c.ctx, table, []uint64{0, 1, 2, 3, 4, 5, 6, 99})
			for i := 0; err == nil && i < len(rows.IDs); i++ {
				if !rows.Found[i] || client.Decode(nil, rows.Table.Format, rows.Value(i))[0] != want {
					err = fmt.Errorf("%s has %v in %s", node.Name, rows.Value(i), table)
				}
			}
			return err
		})
	}
}

func TestAModelIsAddedWhileAnotherServesAndHasItsOwnReleases(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	base := c.reader("europe")
	c.awaitItemsOnEveryHost("items", 1)
	c.awaitRegionRows(100 + 3)
	c.checkCommandRefused(`no model "ads"`, "import", c.checkpointOf(2, 100, 4), "--model", "ads")
	c.awaitRanking(1, base.Live)
	stopRanking := c.keepRanking(base)

	c.addAdsModel()
	c.mustCommand("import", c.checkpointOf(2, 100, 4), "--model", "ads")
	ads := c.modelReader(base, "ads")
	c.awaitTableKnown("items@ads", c.Serving("europe"))
	_, err := base.LookupMany(c.ctx, []client.Query{{Table: "items", IDs: []uint64{1}}, {Table: "items@ads", IDs: []uint64{1}}})
	if !strings.Contains(fmt.Sprint(err), "one model at a time") {
		t.Fatalf("a lookup in two models: %v", err)
	}
	c.awaitRanking(2, ads.Live)

	c.mustCommand("release", "create", "ads-2", "--model", "ads")
	c.mustCommand("import", c.checkpointOf(3, 100, 4), "--release", "ads-2")
	c.mustCommand("release", "complete", "ads-2")
	c.mustCommand("release", "promote", "ads-2", "--when-ready")
	c.awaitRanking(3, ads.Live)
	c.awaitRanking(1, base.Live)
	c.awaitStatus(`base +base +complete +live.*\nads +ads +complete +ready.*\nads +ads-2 +complete +live`)
	if output := c.mustCommand("export", t.TempDir(), "--model", "ads"); !strings.Contains(output, "items@ads-2") || strings.Contains(output, "items ") {
		t.Errorf("an export of ads has:\n%s", output)
	}
	stopRanking()

	// One relay has lost its catalog, and must still find its files of the model.
	for _, node := range c.Processes() {
		node.Kill()
	}
	c.must(os.Remove(filepath.Join(c.Relays["europe"][0].Data, "catalog")))
	c.startAll(c.Processes()...)
	c.awaitItemsOnEveryHost("items", 1)
	c.awaitItemsOnEveryHost("items@ads-2", 3)
}

// This is the lab's scenario `two-models` in small.
func TestAModelThatOverloadsItsShareFailsNoRowOfAnother(t *testing.T) {
	plan := smallest()
	plan.Budget = 2e6
	plan.Settings += "\nstaleness: {target: 4s, bound: 6s}" + adsModel + "\n    staleness: {target: 30s, bound: 60s}"
	c := start(t, plan)
	c.mustCommand("import", c.checkpointOf(1, 100, 4), "--model", "ads")
	ads := c.modelReader(c.reader("europe"), "ads")
	c.awaitItemsOnEveryHost("items@ads", 1)

	c.mustCommand("import", c.randomItems(100_000), "--unpaced") // 100 seconds of the whole link
	c.awaitRanking(1, ads.Live)
	stopRanking := c.keepRanking(ads)
	c.awaitStatus(`europe, model base: is .* past the bound`)
	host := c.Hosts[0]
	c.await(func() error {
		_, err := c.modelReader(ads, "base").Lookup(c.ctx, "items", []uint64{1, 2, 3})
		if _, refused := errors.AsType[*client.NotReadyError](err); !refused || c.metric(host, `freshet_model_ready{model="base"}`) != 0 {
			return fmt.Errorf("base is not refused: %v", err)
		}
		return nil
	})
	if c.metric(host, `freshet_model_ready{model="ads"}`) != 1 || c.metric(host, "freshet_ready") != 1 {
		t.Error("the host is not ready for ads")
	}
	c.await(func() error {
		for _, listed := range c.describe(c.Relays["europe"][0]).Hosts {
			if !listed.Ready || !slices.Equal(listed.UnreadyModels, []string{"base"}) {
				return fmt.Errorf("readers are told of %v", listed)
			}
		}
		return nil
	})
	stopRanking()

	// New rows of ads still cross, and a host that starts now comes to serve them.
	host.Kill()
	c.must(host.Start())
	c.mustCommand("import", c.checkpointOf(2, 100, 4), "--model", "ads")
	c.awaitItemsOnEveryHost("items@ads", 2)
	if backlog := c.status().Regions[0].BacklogRows; backlog == 0 {
		t.Error("the rows of ads waited for all of base's")
	}
}

func TestATrainersCertificateCanBeLimitedToOneModel(t *testing.T) {
	plan := smallest()
	plan.Settings, plan.Copies = rankerSettings+adsModel, 0
	c := start(t, plan)
	folder := c.Credentials("trainer@ads")
	limited, err := trust.Load(folder)
	c.must(err)
	other := c.publisher("trainer")

	_, err = client.NewPublisher(c.ctx, local.Addresses(c.Origins), "trainer", limited.DialOption())
	if !strings.Contains(fmt.Sprint(err), `name the writer "ads/trainer"`) {
		t.Errorf("opening another model's writer: %v", err)
	}
	publisher, err := client.NewPublisher(c.ctx, local.Addresses(c.Origins), "ads/trainer", limited.DialOption())
	c.must(err)
	defer publisher.Close()
	_, err = publisher.Publish(c.ctx, client.Batch{Table: "items@ads", Deletes: []uint64{1}})
	c.must(err)
	_, err = publisher.Publish(c.ctx, client.Batch{Table: "items", Deletes: []uint64{1}})
	if !strings.Contains(fmt.Sprint(err), "only for model ads") {
		t.Errorf("a publish to another model: %v", err)
	}
	// The Go client uses PublishToNode, which has a check of its own.
	stream, err := freshetv1.NewPublishServiceClient(c.dialAs(c.Origins[0].Address, limited.DialOption())).PublishToGroup(c.ctx)
	c.must(err)
	c.must(stream.Send(&freshetv1.PublishToGroupRequest{Rows: &freshetv1.Rows{Table: "items", Ids: []uint64{1}, Values: make([]byte, 16)}}))
	if _, err = stream.Recv(); !strings.Contains(fmt.Sprint(err), "only for model ads") {
		t.Errorf("PublishToGroup for another model: %v", err)
	}
	_, err = other.Publish(c.ctx, client.Batch{Table: "items", Deletes: []uint64{1}})
	c.must(err)

	for model, allowed := range map[string]bool{"ads": true, "base": false} {
		output, err := exec.CommandContext(c.ctx, binary, "import", c.checkpointOf(2, 100, 4), "--model", model, "--config", c.ConfigPath, "--tls", folder).CombinedOutput()
		if allowed != (err == nil) || allowed == strings.Contains(string(output), "only for model ads") {
			t.Errorf("an import into %s: %v: %s", model, err, output)
		}
	}
}

func TestARestoreFromBeforeAModelLosesNoneOfItsRows(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	backups := c.backUpOrigin()
	c.addAdsModel()
	c.mustCommand("import", c.checkpointOf(2, 100, 4), "--model", "ads")
	c.awaitItemsOnEveryHost("items@ads", 2)
	c.awaitRanking(2, c.modelReader(c.reader("europe"), "ads").Live)

	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`(?s)europe-relay-1: holds publishes that the origin has lost, in groups 0, 1, 2.*europe-relay-2: holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.overrideWithoutReopening()
	salvage, folders := t.TempDir(), c.quarantineFolders(c.Relays["europe"]...)
	ofAll := t.TempDir()
	if output, err := c.salvageLossCommand(ofAll, folders, "--partial").CombinedOutput(); err != nil || c.salvageLossRows(ofAll, "items@ads") != 100 {
		t.Fatalf("a salvage that names no model: %s", output)
	}
	if output, err := c.salvageLossCommand(salvage, folders, "--partial", "--model", "ads").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.awaitTableKnown("items@ads", c.Origins)
	c.mustCommand("import", salvage)
	c.mustCommand("redelete", salvage)
	c.mustCommand("reopen")
	c.awaitWellWithoutQuarantinedRows()
	c.awaitItemsOnEveryHost("items", 1)
	c.awaitItemsOnEveryHost("items@ads", 2)
}
