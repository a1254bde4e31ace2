package config

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

const pollEvery = 250 * time.Millisecond

// Watcher keeps the configuration of a running node in step with its file.
// A file that is wrong, or asks for more than a running node can change, is
// refused whole. It is safe for concurrent use.
type Watcher struct {
	// Recorded, if set before Run, returns the origin's catalog. A table that is not
	// recorded as the file had it may be changed, so that a wrong file can be put right.
	Recorded func() *catalog.Catalog
	// Region, if set before Run, is one that the file must keep.
	Region string

	path string
	log  *slog.Logger
	seen []byte // the text last acted on; only Run touches it

	mu      sync.Mutex
	file    *Config
	refusal error
	// current is nil if it has yet to be worked out. It is replaced under mu, and read without.
	current atomic.Pointer[extended]
}

// extended is the file with the releases of one catalog.
type extended struct {
	config *Config
	by     *catalog.Catalog
}

// Watch loads the file at path. Call Run to follow its changes.
func Watch(path string, log *slog.Logger) (*Watcher, error) {
	config, err := Load(path)
	if err != nil {
		return nil, err
	}
	return &Watcher{Recorded: func() *catalog.Catalog { return nil }, path: path, log: log, file: config}, nil
}

// Current returns the newest configuration that was accepted, with the tables of the releases that the origin has recorded.
func (w *Watcher) Current() *Config {
	if current := w.current.Load(); current != nil && current.by == w.Recorded() {
		return current.config
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	current, recorded := w.current.Load(), w.Recorded()
	if current == nil || current.by != recorded {
		current = &extended{w.file.withReleases(recorded), recorded}
		w.current.Store(current)
	}
	return current.config
}

// Refusal returns why the file as it stands is not in force, or nil if it is.
func (w *Watcher) Refusal() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.refusal == nil {
		return nil
	}
	return fmt.Errorf("kept its old configuration: %w", w.refusal)
}

// Run reloads the file when it changes and on SIGHUP, until ctx ends. It
// calls apply with each new configuration, before Current returns it, and again whenever the catalog has changed.
func (w *Watcher) Run(ctx context.Context, apply func(*Config)) {
	hangup := make(chan os.Signal, 1)
	signal.Notify(hangup, syscall.SIGHUP)
	defer signal.Stop(hangup)
	w.follow(ctx, hangup, apply)
}

func (w *Watcher) follow(ctx context.Context, hangup <-chan os.Signal, apply func(*Config)) {
	clock.Sleep(ctx, clock.UntilTick(pollEvery)) // so that the polls come when the process wakes anyway
	poll := time.NewTicker(pollEvery)
	defer poll.Stop()

	var previous []byte
	var applied *catalog.Catalog
	for {
		asked := false
		select {
		case <-ctx.Done():
			return
		case <-hangup:
			asked = true
		case <-poll.C:
		}
		// A file caught half written can be valid and wrong, so a change
		// counts only once two polls in a row have read the same text.
		text, err := os.ReadFile(w.path)
		if err != nil {
			w.seen = nil
			w.refuse(err)
		} else if asked || bytes.Equal(text, previous) && !bytes.Equal(text, w.seen) {
			w.seen = text
			w.reload(text, apply)
		}
		previous = text
		if recorded := w.Recorded(); recorded != applied {
			applied = recorded
			apply(w.Current())
		}
	}
}

func (w *Watcher) reload(text []byte, apply func(*Config)) {
	next, err := Parse(text)
	if err == nil {
		err = w.file.asRecorded(w.Recorded()).CanBecome(next)
	}
	if err == nil && w.Region != "" && !slices.Contains(next.RegionNames(), w.Region) {
		err = fmt.Errorf("regions: this node is in %s, which has been removed: stop the node, or undo the change", w.Region)
	}
	if err != nil {
		w.refuse(fmt.Errorf("%s: %w", w.path, err))
		return
	}
	if !reflect.DeepEqual(next, w.file) {
		apply(next.withReleases(w.Recorded()))
		w.log.Info("reloaded the configuration", "path", w.path)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.file, w.refusal = next, nil
	w.current.Store(nil)
}

func (w *Watcher) refuse(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.refusal == nil || w.refusal.Error() != err.Error() {
		w.log.Error("kept the old configuration", "error", err)
	}
	w.refusal = err
}

// CanBecome returns why a running node cannot move from c to next, if it
// cannot. Budgets, weights, precisions, origin nodes, regions, links and relays may change, and tables may be added or retired.
func (c *Config) CanBecome(next *Config) error {
	if c.Fingerprint() != next.Fingerprint() {
		return fmt.Errorf("cluster, partitions and groups are fixed for life: go back to %s", c.Fingerprint())
	}
	successors := next.tablesByName()
	for _, table := range c.Tables {
		if successor := successors[table.Name]; successor == nil || successor.ID() != table.ID() {
			return fmt.Errorf("tables: %q was removed or reshaped: put it back. To remove a table, set `retired: true` and run `freshet drop`. To change its shape, add it under a new name", table.Name)
		}
	}
	for _, section := range []struct {
		name string
		same bool
	}{
		{"staleness", c.Staleness == next.Staleness && c.keepsModelsStaleness(next)},
		{"feeds", c.Feeds.needingRestart() == next.Feeds.needingRestart()},
		{"origin", c.Origin.Site == next.Origin.Site},
	} {
		if !section.same {
			return errors.New(section.name + ": only budgets, weights, precisions, origin nodes, regions, links, relays, shares, new models and new tables take effect while a node runs: restart it, or undo the change")
		}
	}
	return nil
}
