// Package lifecycle plays an operator who follows the manual through the lives of two models. A seed shuffles
// training, imports, exports, releases, rollbacks, drops, expiry, rescues, moves and changes of relays.
//
// One step ends before the next begins, so the right state of every row is always known exactly. After each step,
// all rows of the origin and of every host are compared with it. The first difference ends the run.
//
// The audit's scenario lifecycle and an end-to-end test both play it, each on its own Cluster.
package lifecycle

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
)

// A Cluster has two models whose tables are Tables, and which nobody else writes.
// Its methods return when their work is done, or else fail the run.
type Cluster interface {
	Origins() (addresses []string)
	Relays() (addressesByRegion map[string][]string)
	// Hosts has every node that serves lookups. Each must hold all partitions.
	Hosts() (addresses []string)
	// As gives a client the role "operator", "trainer" or "reader".
	As(role string) grpc.DialOption
	// Command runs freshet as the operator. Its error has the output.
	Command(args ...string) error
	// SetTables replaces a model's list of tables in every node's file.
	SetTables(model, tables string)

	// BackUp copies the folders of all origin nodes.
	BackUp()
	// Restore starts the origin on the last backup, and overrides it. It returns the folders that the relays have set aside.
	Restore() (setAside []string)
	// EndRescue follows docs/recovery.md from after `freshet reopen`.
	EndRescue()
	// MoveGroups drains an origin node, and fills it again.
	MoveGroups(random *rand.Rand)
	ReplaceRelay(random *rand.Rand)
	// Crash kills some nodes, and starts them again.
	Crash(random *rand.Rand)

	Logf(format string, args ...any)
	// Fatalf ends the goroutine that plays.
	Fatalf(format string, args ...any)
}

// Options say what to play.
type Options struct {
	Seed   uint64
	Rounds int // Each has every kind of step.
	Models [2]string
	Folder string // For checkpoints, exports and salvages.
	// KillsTrainers adds steps that leave tables open. The same seed then gives another order.
	KillsTrainers bool
	// Age is how many loads come before a first backup, and again before its rescue. The rounds follow those.
	Age int
	// History is origin.history, and RestorePeriod the time between its restore points.
	History, RestorePeriod time.Duration
}

// An operator takes the steps, and knows what the cluster must hold after each.
type operator struct {
	Cluster
	Options
	ctx      context.Context
	random   *rand.Rand
	asReader grpc.DialOption

	releases []*release
	exports  []export
	points   []snapshot // Restore points.
	backup   *snapshot  // Nil unless there is one from after the last rescue.
	rescueAt int        // The number of steps after which the origin goes back to it.
	rescued  time.Time  // When the last rescue ended.
	steps    int
	files    int

	answers  sync.Mutex           // Held by each of the lookups that run side by side, for the fields below.
	versions map[servedRow]uint64 // The highest that a host has given.
	compared int                  // Rows.
}

// A step reports false, and does nothing, if it must wait for some other step.
type step struct {
	name string
	take func(*operator) (taken bool)
}

// round has the steps of one round. Those that others build on are in it more than once.
var round = []step{
	{"train", (*operator).train}, {"train", (*operator).train},
	{"import", (*operator).importCheckpoint}, {"import", (*operator).importCheckpoint},
	{"expire", (*operator).expire},
	{"drop", (*operator).drop},
	{"create", (*operator).create}, {"create", (*operator).create},
	{"complete", (*operator).complete},
	{"promote", (*operator).promote},
	{"retire", (*operator).retire},
	{"abort", (*operator).abort},
	{"export", (*operator).export}, {"export", (*operator).export},
	{"go back", (*operator).goBack}, {"go back", (*operator).goBack},
	{"restore point", (*operator).passRestorePoint},
	{"export --at", (*operator).exportPast},
	{"rollback", (*operator).rollBack}, {"rollback", (*operator).rollBack},
	{"backup", (*operator).backUp},
	{"rescue", (*operator).rescue},
	{"move groups", upkeep(Cluster.MoveGroups)},
	{"replace a relay", upkeep(Cluster.ReplaceRelay)},
	{"crash", upkeep(Cluster.Crash)},
}

// Play returns only if every row was right after every step.
func Play(ctx context.Context, cluster Cluster, options Options) {
	o := &operator{
		Cluster: cluster, Options: options, ctx: ctx, random: rand.New(rand.NewPCG(options.Seed, 0)),
		asReader: cluster.As("reader"), versions: map[servedRow]uint64{},
	}
	o.begin()
	if o.Age > 0 {
		o.outliveBackup()
	}
	var waiting []step
	round := round
	if o.KillsTrainers {
		round = slices.Concat(round, trainerSteps)
	}
	for range o.Rounds {
		for _, i := range o.random.Perm(len(round)) {
			waiting = slices.DeleteFunc(append(waiting, round[i]), o.try)
		}
	}
	o.rescueAt = o.steps
	for _, s := range slices.DeleteFunc(waiting, o.try) {
		o.Logf("the turn of the step %q never came", s.name)
	}
	o.Logf("%d rows were compared in %d steps", o.compared, o.steps)
}

// begin loads each model's first release, and adds one that is complete and one that is loading.
func (o *operator) begin() {
	for _, model := range o.Models {
		first := &release{name: model, model: model, stage: live, tables: emptyTables()}
		o.releases = append(o.releases, first)
		o.load(first, "keep")
	}
	o.create()
	o.complete()
	o.create()
	o.compareAll()
}

func (o *operator) try(s step) (taken bool) {
	began := time.Now()
	if !s.take(o) {
		return false
	}
	o.steps++
	o.compareAll()
	o.Logf("all rows are right after the step %q, which took %.1fs", s.name, time.Since(began).Seconds())
	return true
}

// upkeep makes a step of some work that may change no row.
func upkeep(work func(Cluster, *rand.Rand)) func(*operator) bool {
	return func(o *operator) bool {
		// A generator of its own, so that a seed has the same steps on any cluster.
		random := rand.New(rand.NewPCG(o.random.Uint64(), 0))
		o.watchHosts(func() { work(o.Cluster, random) })
		return true
	}
}

// run runs a command that the manual says will succeed.
func (o *operator) run(args ...string) {
	if err := o.Command(args...); err != nil {
		o.Fatalf("failed: freshet %s: %v", strings.Join(args, " "), err)
	}
}

// runRefused runs a command that the manual says is refused. It may change no row.
func (o *operator) runRefused(because string, args ...string) {
	err := o.Command(args...)
	if err == nil {
		o.Fatalf("not refused: freshet %s, though %s", strings.Join(args, " "), because)
	}
	o.Logf("refused, since %s: %v", because, err)
	o.compareOrigin()
}

// runOrConfirm runs a command that may ask for the operator's word, which is some flags. Until it has that, it may change no row.
func (o *operator) runOrConfirm(word string, args ...string) {
	err := o.Command(args...)
	if err == nil {
		return
	}
	if !strings.Contains(err.Error(), word) {
		o.Fatalf("failed: freshet %s: %v", strings.Join(args, " "), err)
	}
	o.compareOrigin()
	o.run(slices.Concat(args, strings.Fields(word))...)
}

func (o *operator) must(err error) {
	if err != nil {
		o.Fatalf("failed: %v", err)
	}
}

// patience only ends a wait that would otherwise hang.
const patience = 90 * time.Second

// await calls check until it returns nil.
func (o *operator) await(check func() error) {
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) || o.ctx.Err() != nil {
			o.Fatalf("%v", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// newPath returns a path that has not been used.
func (o *operator) newPath(name string) string {
	o.files++
	return filepath.Join(o.Folder, fmt.Sprint(o.files, "-", name))
}

// draw returns one of the items that are eligible, if any is.
func draw[T any](random *rand.Rand, items []T, eligible func(T) bool) (item T, found bool) {
	items = slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !eligible(item) })
	if len(items) == 0 {
		return item, false
	}
	return items[random.IntN(len(items))], true
}
