//go:build linux

package main

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// This file has the scenarios of a cluster's upkeep: backups that are taken or put back carelessly,
// folders and descriptors that a running node loses, relays that move, and a bound that is lowered.

// mix leaves a node that is not running with files of two moments, as a copy of a running node's folder has,
// or a backup that was unpacked over the folder.
func (r *run) mix(n *node, random *rand.Rand) {
	backup, share := pick(random, n.backups), pick(random, []int{15, 50, 85, 100})
	var taken []string
	must(filepath.WalkDir(backup, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && random.IntN(100) < share {
			name := get(filepath.Rel(backup, path))
			target := filepath.Join(r.folder(n), name)
			must(os.MkdirAll(filepath.Dir(target), 0o755))
			must(os.WriteFile(target, get(os.ReadFile(path)), 0o644))
			taken = append(taken, name)
		}
		return err
	}))
	shell("sync -f %s", r.disk(n))
	r.fault("mixed-folder", n, filepath.Base(backup), taken)
	n.folderHarmed.Store(true)
}

// oneDiskAtATime does something to the disk of a node of some roles. At the origin it keeps to one lost disk at a time.
func oneDiskAtATime(do func(*run, *rand.Rand, *node), roles ...string) mischief {
	return func(r *run, random *rand.Rand) {
		n := pick(random, r.find(anySite, roles...))
		if n.role == "origin" {
			if !r.originDisk.TryLock() {
				return
			}
			defer r.rejoin(n)
		}
		using(one(n), func() { do(r, random, n) })
	}
}

func mixedFolders(r *run) {
	mixed := func(r *run, random *rand.Rand, n *node) {
		r.backUp(n)
		time.Sleep(moments(random, 10))
		end := r.down(random, n)
		r.mix(n, random)
		hold(moments(random, 4), end)
	}
	vanished := func(r *run, random *rand.Rand, n *node) {
		r.fault("vanished-folder", n)
		n.folderHarmed.Store(true)
		n.mayExit.Store(n.role == "origin")
		r.whilePaused(n, func() { shell("rm -rf %s%s", r.folder(n), pick(random, []string{"", "/*"})) })
		time.Sleep(second + moments(random, 15))
		end := r.kill(n)
		n.mayExit.Store(false)
		end()
	}
	r.chaos(length, 2,
		[]mischief{oneDiskAtATime(mixed, "origin"), oneDiskAtATime(mixed, "origin"), oneDiskAtATime(vanished, "origin")},
		[]mischief{oneDiskAtATime(mixed, "relay"), oneDiskAtATime(mixed, "relay", "host"), oneDiskAtATime(vanished, "relay", "host")},
		[]mischief{isolate("origin"), restart("origin"), tangle, cutLink})
}

func (r *run) whilePaused(n *node, do func()) {
	signal(unix.SIGSTOP, n)
	defer signal(unix.SIGCONT, n)
	time.Sleep(30 * time.Millisecond)
	do()
}

// starve has a node's calls for a new descriptor fail for a part of the time. An origin node may then exit, and is started again at the end.
func (r *run) starve(n *node, starved, fed time.Duration) (end func()) {
	r.fault("no-descriptors", n, starved, "without,", fed, "with")
	n.folderHarmed.Store(true)
	n.mayExit.Store(n.role == "origin")
	ctx, cancel := context.WithCancel(context.Background())
	var done sync.WaitGroup
	done.Go(func() {
		for p := n.alive(); p != nil && sleep(ctx, fed); p = n.alive() {
			var usual unix.Rlimit
			if unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_NOFILE, nil, &usual) != nil {
				return
			}
			unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil)
			sleep(ctx, starved)
			unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_NOFILE, &usual, nil)
		}
	})
	return r.ending("no descriptors", n, cancel, done.Wait, func() {
		time.Sleep(second) // One that has just failed may still be exiting.
		n.mayExit.Store(false)
		r.start(n)
	})
}

func noDescriptors(r *run) {
	starve := func(roles ...string) mischief {
		return func(r *run, random *rand.Rand) {
			n := pick(random, r.find(anySite, roles...))
			using(one(n), func() {
				if p := n.alive(); p != nil && time.Since(p.started) > 3*second { // Before that it may fail to start.
					hold(between(random, 3, 15), r.starve(n, moments(random, 15), between(random, 0.01, 0.5)))
				}
			})
		}
	}
	r.chaos(length, 2, []mischief{starve("origin")}, []mischief{starve("relay")}, []mischief{starve("relay", "host")},
		[]mischief{badFolder("origin"), restart("origin"), breakConnections("origin", "relay"), tangle, badFolder("relay", "host")})
}

// forbid takes away the leave to read or to write some of a node's files, or to write its folder, as a wrong owner does. Nothing is lost.
// The node may then exit. At the end it is restarted, with all its files as they should be.
func (r *run) forbid(n *node, random *rand.Rand) (end func()) {
	n.mayExit.Store(true)
	share, mode := pick(random, []int{10, 40, 100}), pick(random, []fs.FileMode{0, 0, 0, 0o444})
	var taken []string
	entries, _ := os.ReadDir(r.folder(n))
	for _, entry := range entries {
		if entry.Type().IsRegular() && entry.Name() != "IDENTITY" && random.IntN(100) < share && os.Chmod(filepath.Join(r.folder(n), entry.Name()), mode) == nil {
			taken = append(taken, entry.Name())
		}
	}
	if random.IntN(4) == 0 && os.Chmod(r.folder(n), 0o555) == nil {
		taken = append(taken, ".")
	}
	r.fault("forbidden-files", n, mode, taken)
	n.folderHarmed.Store(true)
	return r.ending("forbidden files", n, func() {
		r.end(unix.SIGKILL, n)
		n.mayExit.Store(false)
		shell("chmod -R u+rw %s", r.disk(n))
		r.start(n)
	})
}

// forbiddenFiles loses no disk of the origin's, so it does not keep to one node at a time there.
func forbiddenFiles(r *run) {
	forbid := func(choose func(*rand.Rand) []*node) mischief {
		return func(r *run, random *rand.Rand) {
			nodes := choose(random)
			using(nodes, func() {
				start := func() {}
				if random.IntN(4) > 0 {
					start = r.down(random, nodes...)
				}
				var ends []func()
				for _, n := range nodes {
					ends = append(ends, r.forbid(n, random))
				}
				start()
				hold(between(random, 2, 10), ends...)
			})
		}
	}
	origins := func(random *rand.Rand) []*node { return shuffled(random, r.origins())[:1+random.IntN(3)] }
	regional := func(random *rand.Rand) []*node {
		nodes := shuffled(random, r.find(r.anyRegion(random)))
		return nodes[:1+random.IntN(len(nodes))]
	}
	r.chaos(length, 4, []mischief{forbid(origins), forbid(origins), isolate("origin")}, []mischief{forbid(regional)}, []mischief{tangle, cutLink})
}

// unlistedHosts leaves the Readers only hosts that no relay has listed for a long time. Meanwhile the relays restart.
func unlistedHosts(r *run) {
	defer r.served("P23")()
	relays := r.find(anySite, "relay")
	heal := r.cut(relays, r.find(anySite, "host"))
	time.Sleep(between(r.random, 5, 20))
	r.down(r.random, shuffled(r.random, relays)[:1+r.random.IntN(len(relays))]...)()
	hold(70*second, heal)
	time.Sleep(10 * second)
}

// moveRelays follows docs/relays.md, "Replace a relay", for a relay that keeps its name and changes its address.
// The old process runs on behind a cut, where the hosts still reach it, and they come back on bad folders.
func moveRelays(r *run) {
	for _, old := range shuffled(r.random, r.siblings(pick(r.random, r.find(anySite, "relay")))) {
		hosts := r.hostsOf(old)
		r.backUp(hosts...)
		young := r.newRelay(old.site, old.shard)
		r.update(func(record *Record) {
			young.alias = old.listedAs()
			record.Hosts = append(record.Hosts, Host{Name: eitherOf(young.alias), Amnesiac: true, Retired: true})
		})
		old.listed.Store(false)
		heal := r.cut(one(old), pick(r.random, [][]*node{without(r.find(anySite), append(hosts, old)...), r.origins(), one(young)}))
		time.Sleep(moments(r.random, 8))
		r.fault("move-relay", old, "to", young)
		r.configure(without(r.find(anySite), old)...)
		moved := r.now()
		r.update(func(record *Record) {
			record.Hosts[young.host].MovedFrom, record.Hosts[young.host].MovedAt = old.host, moved
		})
		r.start(young)
		local := func(r *run, random *rand.Rand) {
			n := pick(random, hosts)
			using(one(n), func() {
				heal := r.cut(one(n), pick(random, [][]*node{one(young), without(r.siblings(old), old), one(old)}))
				end := r.kill(n)
				r.spoil(n, random)
				end()
				hold(moments(random, 8), heal)
			})
		}
		r.chaos(30*second, 2, []mischief{local}, []mischief{restart("origin"), cutRelayLink})
		heal()
		r.chaos(10*second, 2, []mischief{local})
		r.awaitReady("P37", limit, young)
		r.awaitWarning("P37", limit, "relays_changing", false)
		r.end(unix.SIGTERM, old)
		r.retire(old)
		r.awaitReady("P37", limit, hosts...)
	}
}

// reshardInChaos follows docs/relays.md, "Change the number of shards", while the region's nodes come back on bad folders.
func reshardInChaos(r *run) {
	site, count := r.anyRegion(r.random), 2+r.random.IntN(2)
	oldRelays := r.find(site, "relay")
	local := func(r *run, random *rand.Rand) {
		n := pick(random, r.find(site))
		using(one(n), func() {
			end := r.kill(n)
			r.spoil(n, random)
			hold(moments(random, 4), end)
		})
	}
	cutLocal := func(r *run, random *rand.Rand) {
		nodes := shuffled(random, r.find(site))
		hold(between(random, 2, 10), r.anyCut(random, nodes[:1+random.IntN(2)], nodes[2:]))
	}
	meanwhile := func() (wait func()) {
		return r.inBackground(func() { r.chaos(35*second, 3, []mischief{local}, []mischief{cutLocal, cutLocal, restart("origin")}) })
	}
	var relays []*node
	for index := range count {
		relays = append(relays, r.newRelay(site, shard{index, count}), r.newRelay(site, shard{index, count}))
	}
	wait := meanwhile()
	done := r.swapRelays(relays, nil)
	wait()
	if !done {
		return
	}
	for index := range count {
		r.start(r.add("host", site, fmt.Sprintf("%s-%dof%d", sites[site], index, count), shard{index, count}))
	}
	defer meanwhile()()
	r.swapRelays(nil, oldRelays) // The old shards' hosts run on.
}

// lowerBound begins with the bound off, and keeps every region's folders from then. The origin is restarted with a short one,
// and those folders come back in parts of the cluster that are cut off for longer.
func lowerBound(r *run) {
	regional := without(r.find(anySite), r.origins()...)
	for _, n := range r.find(anySite, "host") { // A plain host saves its rows only as it stops.
		end := r.stop(n)
		r.backUp(n)
		end()
	}
	r.backUp(r.find(anySite, "relay")...)
	r.recover()
	r.layout.boundOff = false
	r.fault("lower-bound", r.layout.bound)
	r.configure(pick(r.random, [][]*node{r.origins(), r.find(anySite)})...) // The relays' files must not matter.
	for _, n := range r.origins() {
		r.stop(n)()
		r.awaitReady("P36", limit, n)
	}
	time.Sleep(10 * second)
	r.recover()
	lowered := r.now()
	r.update(func(record *Record) { record.Bound, record.BoundSince = r.layout.bound, lowered })
	revisit := func(r *run, random *rand.Rand) {
		nodes := slices.Concat(one(pick(random, regional)), pick(random, [][]*node{nil, r.find(r.anyRegion(random))}))
		slices.SortFunc(nodes, func(a, b *node) int { return slices.Index(regional, a) - slices.Index(regional, b) })
		nodes = slices.Compact(nodes)
		using(nodes, func() {
			end := r.kill(nodes...)
			for _, n := range nodes {
				r.restore(n, n.backups[0])
			}
			end()
		})
	}
	r.chaos(length*3/4, 3, []mischief{island}, []mischief{revisit})
}
