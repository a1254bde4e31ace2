package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/audit/lifecycle"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

var (
	lifecycleSeed   = flag.Uint64("lifecycle-seed", 12, "shuffles the steps of TestEveryRowIsRightThroughTheLivesOfTwoModels")
	lifecycleRounds = flag.Int("lifecycle-rounds", 1, "how often that test takes each step")
	lifecycleKills  = flag.Bool("lifecycle-kills", false, "has that test also kill trainers in their first publish")
	lifecycleAge    = flag.Int("lifecycle-age", 70, "the loads before the backup of TestAnOldClusterGoesBackToAnOldBackup, and after it")
)

// This is one round of the audit's scenario lifecycle, with base as one of the models.
// With the usual seed, the rescue brings back a drop, a rollback, a completion and a retirement, across a move and a change of relays.
func TestEveryRowIsRightThroughTheLivesOfTwoModels(t *testing.T) {
	playLifecycle(t, lifecycle.Options{Rounds: *lifecycleRounds})
}

// The usual age passes the 64 catalogs, 64 points, 64 terms of an export and 16 openings of a table that are remembered.
// It takes an age of 2100 to pass the terms that points may begin, and those of a history.
func TestAnOldClusterGoesBackToAnOldBackup(t *testing.T) {
	playLifecycle(t, lifecycle.Options{Age: *lifecycleAge})
}

func playLifecycle(t *testing.T, options lifecycle.Options) {
	plan := smallest()
	plan.Binary, plan.Origins = plainBinary, 4
	plan.Settings = fmt.Sprintf("cluster: e2e\npartitions: 6\ngroups: 3\ntables: %s # base\nmodels:\n  - name: ads\n    tables: %[1]s # ads", lifecycle.Tables)
	c := &operatedCluster{startWithHistory(t, plan), map[string]string{"base": lifecycle.Tables, "ads": lifecycle.Tables}, nil}
	options.Seed, options.KillsTrainers, options.Models = *lifecycleSeed, *lifecycleKills, [2]string{"base", "ads"}
	options.Folder, options.History, options.RestorePeriod = t.TempDir(), testTimeout, restorePeriod
	lifecycle.Play(t.Context(), c, options)
}

// operatedCluster is a lifecycle.Cluster.
type operatedCluster struct {
	c       cluster
	tables  map[string]string // by model
	backups map[*local.Process]string
}

func (o *operatedCluster) Origins() []string { return local.Addresses(o.c.Origins) }
func (o *operatedCluster) Hosts() []string   { return local.Addresses(o.c.Serving("europe")) }

func (o *operatedCluster) Relays() map[string][]string {
	return map[string][]string{"europe": local.Addresses(o.c.Relays["europe"])}
}

func (o *operatedCluster) As(role string) grpc.DialOption    { return o.c.As(trust.Role(role)) }
func (o *operatedCluster) Logf(format string, args ...any)   { o.c.t.Logf(format, args...) }
func (o *operatedCluster) Fatalf(format string, args ...any) { o.c.t.Fatalf(format, args...) }

func (o *operatedCluster) Command(args ...string) error {
	o.Logf("freshet %s", strings.Join(args, " "))
	args = slices.Concat(args, []string{"--config", o.c.ConfigPath})
	if args[0] != "salvage" {
		args = append(args, "--tls", o.c.Credentials(trust.Operator))
	}
	if output, err := exec.CommandContext(o.c.withNewTimeout().ctx, plainBinary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func (o *operatedCluster) SetTables(model, tables string) {
	o.c.writeEdited(o.c.ConfigPath, o.tables[model]+" # "+model, tables+" # "+model)
	o.tables[model] = tables
}

func (o *operatedCluster) BackUp() { o.backups = o.c.withNewTimeout().backUpOrigin() }

func (o *operatedCluster) Restore() []string {
	c := o.c.withNewTimeout()
	c.restartOn(o.backups, c.Origins...)
	for _, relay := range c.Relays["europe"] {
		c.awaitStatus(relay.Name + ": holds publishes that the origin has lost, in groups 0, 1, 2")
	}
	c.overrideWithoutReopening()
	return c.quarantineFolders(c.Relays["europe"]...)
}

func (o *operatedCluster) EndRescue() {
	c := o.c.withNewTimeout()
	c.awaitWellWithoutQuarantinedRows()
	c.expectNothingToRepair()
}

func (o *operatedCluster) MoveGroups(random *rand.Rand) {
	o.c.must(o.Command("drain", o.c.Origins[random.IntN(len(o.c.Origins))].Name))
	o.c.must(o.Command("rebalance"))
}

func (o *operatedCluster) ReplaceRelay(random *rand.Rand) {
	c := o.c.withNewTimeout()
	old := c.Relays["europe"][random.IntN(2)]
	c.addRelay(old.Shard)
	c.removeRelays(old)
	c.awaitListedRelays()
}

func (o *operatedCluster) Crash(random *rand.Rand) {
	c := o.c.withNewTimeout()
	victims := slices.DeleteFunc(slices.Concat(c.Origins, c.Serving("europe")), func(*local.Process) bool { return random.IntN(2) == 0 })
	for _, node := range victims {
		o.Logf("killing %s", node.Name)
		node.Kill()
	}
	c.startAll(victims...)
	c.awaitWhole()
	c.must(c.AwaitReady(c.ctx))
}
