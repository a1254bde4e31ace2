//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
)

// wideBudget is for the first load and the last audit.
const wideBudget = 24_000_000

// A run is one scenario, played on one cluster.
type run struct {
	seed                  uint64
	random                *rand.Rand // For the scenario's own goroutine.
	freshet, out, scratch string
	began                 time.Time
	layout                layout
	model                 *model
	net                   *network
	timeline              *os.File
	python                *python // Nil unless the layout has Python clients.

	ctx          context.Context // Ends the readers.
	readers      sync.WaitGroup
	stopRankers  func()
	stopWriters  func()
	acknowledged sync.Map     // By writer, when the last batch to be acknowledged was sent.
	answered     sync.Map     // By readerID, when that Reader's last whole answer was asked for.
	hasReleases  atomic.Bool  // The base model may have another release than base.
	originUnread atomic.Bool  // The origin is not to be swept.
	dropping     atomic.Bool  // The stepped table is not to be written.
	buried       atomic.Int64 // How much of the graveyard has been deleted.
	onBackup     atomic.Bool  // The origin has lost publishes, and the operator has yet to deal with that.
	adsRefusals  atomic.Int64 // How often hosts have refused the second model.
	newRelays    int
	originDisk   sync.Mutex // Held from the loss of an origin node's disk until it has rejoined.

	mu      sync.Mutex
	nodes   []*node
	record  Record
	latest  map[int][]Seen // By host, the last sweep's answer for each row.
	streams map[string]uint64
}

// play must run in a sandbox. It returns the exit status.
func play(s scenario, seed uint64, freshet, out string) int {
	if os.Getpid() != 1 {
		fatal("--inside is only for the audit's own use")
	}
	r := &run{seed: seed, freshet: freshet, out: out, scratch: filepath.Join(out, "scratch"), began: time.Now(),
		latest: map[int][]Seen{}, streams: map[string]uint64{}}
	r.random = r.stream(s.name)
	r.layout = s.layout(r.random)
	r.layout.earlier = s.upgrades
	r.layout.change(changes)
	partitions = cmp.Or(r.layout.partitions, partitions)
	r.model = newModel(r.random, r.layout)
	r.model.layer, r.model.odd = r.layout.layer, r.layout.odd
	r.timeline = get(os.Create(filepath.Join(out, "timeline.txt")))
	var stopReaders func()
	r.ctx, stopReaders = context.WithCancel(context.Background())
	fmt.Printf("%+v\n", r.layout)

	r.begin()
	s.play(r)
	r.settle()

	stopReaders()
	r.stopRankers()
	r.readers.Wait()
	r.end(syscall.SIGKILL, r.find(anySite)...)
	r.readLogs()
	result := check(&r.record)
	status := result.print(os.Stdout)
	if len(result.counts) == 0 && s.plant {
		status = plantAll(&r.record)
	}
	if len(result.counts) > 0 || s.plant {
		r.record.save(filepath.Join(out, "record.gz"))
	}
	return status
}

// begin makes the cluster, loads the model over wide links, lowers the budgets, and starts the load.
func (r *run) begin() {
	l := r.layout
	shell("mount -t proc proc /proc; mkdir %s; mount -t tmpfs scratch %[1]s", r.scratch)
	r.net = newNetwork()
	r.record = Record{Target: l.target, Bound: l.bound, Groups: l.groups, Rows: r.model.rows, Hosts: []Host{origin: {Name: "the origin"}}, Faults: map[string]int{}}
	if l.boundOff {
		r.record.Bound = 24 * time.Hour
	}
	r.record.Hosts[origin].Partitions = shard{0, 1}.partitions()
	for _, t := range r.model.tables {
		r.record.Tables = append(r.record.Tables, Table{Name: t.name, Rounded: t.dimension > 0 && t.precision != "exact", TTL: t.ttl, Bound: t.bound})
	}
	for i := range l.origins {
		r.add("origin", 0, fmt.Sprintf("origin-%d", i+1), shard{})
	}
	for site := 1; site <= l.regions; site++ {
		for _, letter := range "abc"[:l.relays] {
			if l.dedicated {
				r.add("relay", site, fmt.Sprintf("%s-%c", sites[site], letter), shard{})
			}
			for index := 0; index < l.shards && !l.dedicated; index++ {
				r.add("relay", site, fmt.Sprintf("%s-%d%c", sites[site], index, letter), shard{index, l.shards})
			}
		}
		count := cmp.Or(l.hostShards, l.shards)
		for index := range count {
			for i := range l.hosts {
				r.add("host", site, fmt.Sprintf("%s-%dh%d", sites[site], index, i+1), shard{index, count})
			}
		}
	}
	if l.python {
		r.python = r.startPython()
	}
	r.readers.Go(r.sampleLinks)
	r.setBudget(wideBudget, 0)
	r.start(r.find(anySite)...)
	if problem := r.command(2*time.Minute, "init"); problem != "" {
		fatal("freshet init: %s", problem)
	}
	r.readers.Go(r.sweepOrigin)
	r.readers.Go(r.watchStatus)
	r.readers.Go(r.resumeWhenAsked)
	r.load()
	if !r.await("the first load", "P20", time.Minute, r.differences) || !r.awaitReady("P24", time.Minute, r.find(anySite)...) {
		fatal("the cluster did not begin: %s", r.record.Waits[len(r.record.Waits)-1].Missing)
	}
	if l.history > 0 { // Otherwise a rollback asks before it deletes rows. See docs/tables.md.
		r.insist("P94", "release", "complete", baseRelease)
	}
	r.changeBudget(l.budget, l.egress)
	r.startRankers()
	r.startWriters()
	time.Sleep(15 * time.Second)
}

// setBudget writes new budgets in every node's file. They may be spent from now on.
func (r *run) setBudget(bits, egress int) {
	r.layout.budget, r.layout.egress = bits, egress
	from := r.now()
	r.update(func(record *Record) {
		for _, source := range sites[:r.layout.regions+1] {
			for _, target := range sites[:r.layout.regions+1] {
				if target == sites[0] && r.layout.lopsided {
					record.Budgets = append(record.Budgets, Budget{Span{from, never}, source, target, bits / 12})
				} else if source != target && source != sites[0] && target != sites[0] && r.layout.narrow {
					record.Budgets = append(record.Budgets, Budget{Span{from, never}, source, target, bits / 4})
				} else if source != target {
					record.Budgets = append(record.Budgets, Budget{Span{from, never}, source, target, bits})
				}
			}
		}
		if egress == 0 {
			egress = bits * r.layout.regions
		}
		record.Budgets = append(record.Budgets, Budget{Span{from, never}, sites[0], "*", egress})
	})
	r.configure(r.find(anySite)...)
}

// changeBudget is setBudget, after which the old budgets end as soon as status shows the new.
func (r *run) changeBudget(bits, egress int) {
	from := r.now()
	r.logf("budget %d, egress %d", bits, egress)
	r.setBudget(bits, egress)
	shown := r.await("status shows the new budget", "P39", 30*time.Second, func() string {
		s := r.status()
		if len(s.GetLinks()) == 0 {
			return "no status"
		}
		for _, link := range s.Links {
			if !slices.Contains([]int{bits, bits / 12, egress}, int(link.BudgetBitsPerSecond)) && !(r.layout.narrow && int(link.BudgetBitsPerSecond) == bits/4) {
				return link.String()
			}
		}
		return ""
	})
	to := r.now()
	r.update(func(record *Record) {
		for i := range record.Budgets {
			if b := &record.Budgets[i]; shown && b.From < from {
				b.To = min(b.To, to)
			}
		}
	})
}

// recover waits, under load, for the cluster to be whole again once all faults have ended.
func (r *run) recover() {
	r.start(r.find(anySite)...)
	r.awaitPublishes("P28", 30*time.Second)
	if !r.awaitReady("P44", 2*time.Minute, r.find(anySite)...) {
		return
	}
	from := r.now()
	r.await("each Reader gets a whole answer", "P23", 30*time.Second, func() string {
		for _, region := range sites[1 : r.layout.regions+1] {
			for _, by := range []transport{byGRPC, byDirectConnections} {
				if sent, ok := r.answered.Load(readerID{region, by}); !ok || sent.(moment) < from {
					return "one of " + region + " did not"
				}
			}
		}
		return ""
	})
}

// settle ends the writes, and waits for every host to equal the origin.
func (r *run) settle() {
	r.logf("the faults have ended")
	r.recover()
	r.stopWriters()
	r.logf("the writes have ended")
	time.Sleep(3 * time.Second) // For a whole sweep of the origin.
	r.await("every host equals the origin", "P20", 2*time.Minute, r.differences)
	settled := r.now()
	r.update(func(record *Record) { record.Settled = settled })
	r.setBudget(wideBudget, 0) // Verify may take only 2% of it.
	problem := r.command(2*time.Minute, "verify")
	r.await("freshet verify finds nothing", "P43", 0, func() string { return problem })
	time.Sleep(3 * time.Second) // For a last sweep of everything.
}

// differences names a row in which a host's last answer differs from the origin's.
func (r *run) differences() string {
	serving := slices.DeleteFunc(r.find(anySite), func(n *node) bool { return !n.serves() })
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range serving {
		if r.latest[n.host] == nil || r.latest[origin] == nil {
			return n.name + ", or the origin, has never answered"
		}
		held := n.shard.partitions()
		for row, want := range r.latest[origin] {
			if r.model.rows[row].Table >= int(r.model.listed.Load()) {
				break
			}
			if got := r.latest[n.host][row]; slices.Contains(held, r.model.rows[row].Partition) && (!alike(got, want) || want.Version == 0) {
				return fmt.Sprintf("%s has %v, and the origin %v", n, got, want)
			}
		}
	}
	return ""
}

// await polls until nothing is missing, and records whether that happened within the limit.
func (r *run) await(what, promise string, limit time.Duration, missing func() string) bool {
	w := Wait{Span: Span{From: r.now()}, What: what, Promise: promise}
	for w.Missing = missing(); w.Missing != "" && r.now()-w.From < limit; w.Missing = missing() {
		time.Sleep(250 * time.Millisecond)
	}
	w.To = r.now()
	r.logf("waited %s for: %s. %s", seconds(w.To-w.From), what, w.Missing)
	r.update(func(record *Record) { record.Waits = append(record.Waits, w) })
	return w.Missing == ""
}

func unready(nodes ...*node) string {
	for _, n := range nodes {
		if why := readyz(n); why != "" {
			return n.name + ": " + why
		}
	}
	return ""
}

func (r *run) awaitReady(promise string, limit time.Duration, nodes ...*node) bool {
	what := fmt.Sprint(nodes, " ready")
	if len(nodes) > 4 {
		what = fmt.Sprint(len(nodes), " nodes ready")
	}
	return r.await(what, promise, limit, func() string { return unready(nodes...) })
}

func (r *run) awaitPublishes(promise string, limit time.Duration) bool {
	from := r.now()
	return r.await("each writer is acknowledged", promise, limit, func() string {
		for _, writer := range []string{"replaced", "lasting", "by-hand", "python"} {
			if writer == "python" && r.python == nil {
				continue
			}
			if sent, ok := r.acknowledged.Load(writer); !ok || sent.(moment) < from {
				return writer + " was not"
			}
		}
		return ""
	})
}

// awaitWarning waits until status has, or no longer has, a warning.
func (r *run) awaitWarning(promise string, limit time.Duration, code string, present bool) bool {
	return r.await(fmt.Sprintf("warning %s is %v", code, present), promise, limit, func() string {
		s := r.status()
		for _, w := range s.GetWarnings() {
			if w.Code == code && present {
				return ""
			} else if w.Code == code {
				return w.Text
			}
		}
		if s == nil || present {
			return "status does not say so"
		}
		return ""
	})
}

// served begins a time in which some regions, or all, must fail no lookup.
func (r *run) served(promise string, regions ...int) (end func()) {
	from := r.now()
	return func() {
		span := Span{from, r.now()}
		r.update(func(record *Record) {
			for site := 1; site <= r.layout.regions; site++ {
				if len(regions) == 0 || slices.Contains(regions, site) {
					record.Calms = append(record.Calms, Calm{Span: span, Region: sites[site], Promise: promise})
				}
			}
		})
	}
}

// published begins a time in which every publish must be acknowledged within a timeout.
func (r *run) published(promise string, timeout time.Duration) (end func()) {
	from := r.now()
	return func() {
		calm := Calm{Span: Span{from, r.now()}, Promise: promise, Patience: timeout}
		r.update(func(record *Record) { record.Calms = append(record.Calms, calm) })
	}
}

// fullest returns the greatest part of a budget that any window has spent so far, not counting origin nodes that stand by.
func (r *run) fullest() float64 {
	v := &findings{breaches: map[string][]string{}, counts: map[string]int{}}
	r.update(func(record *Record) {
		v.Record = &Record{Senders: slices.Clone(record.Senders), Samples: record.Samples, Budgets: slices.Clone(record.Budgets)}
	})
	leaveOutStandbys(v.Record)
	v.checkBudgets()
	return v.fullest
}

var crashLine = regexp.MustCompile(`(?m)^(panic:|fatal error:|.*DATA RACE|.*panic serving).*$`)

// readLogs finds the panics of nodes that the audit ended before it noticed.
func (r *run) readLogs() {
	for _, n := range r.nodes {
		log, _ := os.ReadFile(filepath.Join(r.out, n.name+".log"))
		for life := range bytes.SplitSeq(log, []byte("--- started at ")) {
			unflipped, _, _ := bytes.Cut(life, []byte(flippedMark))
			if line := crashLine.Find(unflipped); line != nil {
				r.crashed("%s logged %s", n, bytes.TrimSpace(line))
			}
		}
	}
}

// inBackground begins some work, and returns a function that waits for it.
func (r *run) inBackground(work func()) (wait func()) {
	var running sync.WaitGroup
	running.Go(work)
	return running.Wait
}

func (r *run) update(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

func (r *run) now() moment { return time.Since(r.began) }

// logf puts something that the audit did in the timeline. observef puts in what it saw, indented.
func (r *run) logf(format string, args ...any) {
	fmt.Fprintf(r.timeline, "%8s %s %s\n", seconds(r.now()), time.Now().UTC().Format("15:04:05.000"), strings.TrimSpace(fmt.Sprintf(format, args...)))
}

func (r *run) observef(format string, args ...any) {
	fmt.Fprintf(r.timeline, "\t%8s %s\n", seconds(r.now()), fmt.Sprintf(format, args...))
}

// stream returns random numbers that depend only on the seed, the name, and how often the name was used before.
func (r *run) stream(name string) *rand.Rand {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.streams[name]++
	return rand.New(rand.NewPCG(r.seed, xxh3.HashString(name)+r.streams[name]))
}

func seconds(d time.Duration) string { return fmt.Sprintf("%.2fs", d.Seconds()) }

// between draws a time from a range of seconds.
func between(random *rand.Rand, least, most float64) time.Duration {
	return time.Duration((least + (most-least)*random.Float64()) * float64(time.Second))
}

// sleep returns false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}
