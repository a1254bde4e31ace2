package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// slips are edits that change the shape of three tables, each in another way, and rename a fourth.
var slips = []string{
	"format: fp16, dimension: 128", "format: fp16, dimension: 64",
	"format: bf16, dimension: 33", "format: fp16, dimension: 33",
	"format: fp32, dense: true", "format: fp32, dimension: 9",
	"name: users,", "name: usres,",
}

// restartEdited restarts nodes together, on a file of their own with some edits, and returns its path.
func (c cluster) restartEdited(nodes []*local.Process, edits ...string) (path string) {
	c.t.Helper()
	path = filepath.Join(c.t.TempDir(), "freshet.yaml")
	c.writeEdited(path, edits...)
	for _, node := range nodes {
		node.Kill()
		node.SetFlag("--config", path)
	}
	for _, node := range nodes {
		c.must(node.Start())
	}
	return path
}

// writeEdited writes the cluster's configuration, with each old text replaced by the new one after it.
func (c cluster) writeEdited(path string, edits ...string) {
	c.t.Helper()
	text, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	c.must(os.WriteFile(path, []byte(strings.NewReplacer(edits...).Replace(string(text))), 0o600))
}

// awaitTrouble waits until the status names each of the nodes, with some words.
func (c cluster) awaitTrouble(nodes []*local.Process, words string) {
	c.t.Helper()
	for _, node := range nodes {
		c.await(func() error {
			status, err := c.askStatus()
			if !slices.ContainsFunc(status.GetWarnings(), func(w *freshetv1.Warning) bool { return w.Subject == node.Name && strings.Contains(w.Text, words) }) {
				return errors.Join(err, fmt.Errorf("no warning of %s says %q: %v", node.Name, words, status.GetWarnings()))
			}
			return nil
		})
	}
}

// describe waits for a node's description of the cluster.
func (c cluster) describe(node *local.Process) (told *freshetv1.DescribeResponse) {
	c.t.Helper()
	directory := freshetv1.NewDirectoryServiceClient(c.dial(node.Address))
	c.await(func() (err error) {
		told, err = directory.Describe(c.ctx, &freshetv1.DescribeRequest{})
		return err
	})
	return told
}

// shapes returns the tables that a node describes, in a form that can be compared.
func (c cluster) shapes(node *local.Process) string {
	var shapes []string
	for _, table := range c.describe(node).Tables {
		shapes = append(shapes, fmt.Sprint(table.Name, " ", table.Format, " ", table.Dimension))
	}
	slices.Sort(shapes)
	return strings.Join(shapes, ", ")
}

func (c cluster) checkShapes(want string) {
	c.t.Helper()
	for _, node := range c.Processes() {
		if got := c.shapes(node); got != want {
			c.t.Fatalf("%s describes %s, and not %s", node.Name, got, want)
		}
	}
}

func TestNoFileReshapesATable(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	witness := newRanker(nil, trainer)
	c.train(trainer)
	c.awaitEqual(trainer)
	host, relays, shapes := c.Hosts[0], c.Relays["europe"], c.shapes(c.Origins[0])
	checkAnswers := func() {
		t.Helper()
		c.awaitAnswers(witness, host)
		c.checkShapes(shapes)
		c.train(trainer)
		c.checkOrigin(trainer)
		c.awaitEqual(trainer)
	}

	// The host restarts while the only relay that is up has the wrong file, and an empty folder.
	relays[1].Kill()
	relays[0].Kill()
	c.must(os.RemoveAll(relays[0].Data))
	c.restartEdited(relays[:1], slips...)
	host.Kill()
	c.must(host.Start())
	c.awaitAnswers(witness, host)
	c.must(relays[1].Start())
	checkAnswers()
	c.awaitTrouble(relays[:1], `"usres", which the origin has not recorded`)

	// Every file is wrong, and every node starts from it at once.
	all := slices.Concat(c.Origins, relays)
	host.Kill()
	path := c.restartEdited(all, slips[:6]...)
	c.must(host.Start())
	checkAnswers()
	c.awaitTrouble(all, `"items" format fp16 and dimension 64, but the origin recorded format fp16 and dimension 128`)

	// Putting the file right needs no restart.
	c.writeEdited(path)
	c.awaitStatus("All is well")
	checkAnswers()
	c.expectNothingToRepair()
}

func TestATableIsRecordedOnlyAsMostOriginNodesHaveIt(t *testing.T) {
	c := start(t, smallest())
	shapes := c.shapes(c.Origins[0])
	shops := func(dimension int) []string {
		return []string{"tables:", fmt.Sprintf("tables:\n  - {name: shops, format: fp16, dimension: %d}", dimension)}
	}
	var paths []string
	for i := range c.Origins {
		paths = append(paths, c.restartEdited(c.Origins[i:i+1], shops(1+i)...))
		c.awaitWhole()
	}
	c.awaitTrouble(c.Origins, `"shops", which the origin has not recorded`)
	c.checkShapes(shapes)

	// The first node comes round to the third. The second follows the log, and so do the relays, whose file lacks the table.
	c.writeEdited(paths[0], shops(3)...)
	c.awaitTrouble(c.Origins[1:2], "but the origin recorded format fp16 and dimension 3")
	c.awaitTrouble(c.Relays["europe"], `lacks table "shops"`)
	publisher, err := client.NewPublisher(c.ctx, local.Addresses(c.Origins[1:2]), "trainer", c.As(trust.Trainer))
	c.must(err)
	defer publisher.Close()
	trainer := newTrainer(publisher)
	c.train(trainer)
	c.awaitEqual(trainer)
	c.checkShapes(c.shapes(c.Origins[0]))
}

func TestRowsFromBeforeTheCatalogKeepTheirShapeThroughAnUpgrade(t *testing.T) {
	plan := smallest()
	plan.NoInit = true
	plan.Settings = strings.Replace(plan.Settings, "name: users, format: fp32, dimension: 4", "name: users, format: fp16, dimension: 8", 1)
	c := start(t, plan)
	folders := map[*local.Process]string{}
	for _, node := range c.Processes() {
		folders[node] = filepath.Join(foldersWithoutIDs, node.Name)
	}
	c.restartOn(folders, c.Processes()...)
	c.resume() // relays load no file that lacks an id, so they can witness nothing
	rows := c.awaitUsers(c.Hosts[0], []uint64{5})
	if want := client.Encode(nil, client.FP32, []float32{5, 1, 2, 3}); !slices.Equal(rows.Value(0), want) {
		t.Errorf("user 5 is %x, want %x", rows.Value(0), want)
	}
	c.awaitTrouble(c.Origins, "but the origin recorded format fp32 and dimension 4")
}

func TestHostsTakeTheirBoundAndTheirRelaysFromTheOrigin(t *testing.T) {
	plan := smallest()
	plan.Settings += "\nstaleness: {target: 4s, bound: 8s}"
	c := start(t, plan)
	host, relays := c.Hosts[0], c.Relays["europe"]
	listed := func(relay *local.Process) string {
		return fmt.Sprintf("{name: %s, address: %q,", relay.Name, relay.Address)
	}
	wrong := []string{"bound: 8s", "bound: off", listed(relays[0]), listed(relays[1]), listed(relays[1]), listed(relays[0])}
	c.restartEdited(slices.Concat(c.Origins[:1], relays[:1]), wrong...)
	host.Kill()
	c.must(host.Start())
	c.awaitReadyz(host)
	if told := c.describe(host); told.Bound.AsDuration() != 8*time.Second || told.Relays[0].Name != relays[0].Name {
		t.Errorf("the host has a bound of %v, and the relays %v", told.Bound.AsDuration(), told.Relays)
	}
	c.awaitTrouble(slices.Concat(c.Origins[:1], relays[:1]), "staleness.bound off, but the origin recorded 8s")

	// With the origin gone, the host must come to refuse. A relay that restarts meanwhile still knows the tables.
	shapes := c.shapes(host)
	for _, node := range c.Origins {
		node.Kill()
	}
	c.await(func() error {
		if self := c.describe(host).Hosts[0]; self.Ready {
			return errors.New("the host is still ready")
		}
		return nil
	})
	c.must(errors.Join(relays[0].Stop(), relays[1].Stop(), relays[0].Start()))
	if got := c.shapes(relays[0]); got != shapes {
		t.Errorf("a relay that is cut off describes %s", got)
	}

	// When most origin nodes have another bound, a running host takes it.
	c.restartEdited(c.Origins, "bound: 8s", "bound: 1h")
	c.await(func() error {
		if bound := c.describe(host).Bound.AsDuration(); bound != time.Hour {
			return fmt.Errorf("the host has a bound of %v", bound)
		}
		return nil
	})
}
