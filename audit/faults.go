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
	"strings"
	"sync"
	"syscall"
	"time"
)

// This file has the single faults. Those that last return the function that ends them.

// fault counts a fault, and puts it in the timeline.
func (r *run) fault(kind string, what ...any) {
	r.logf("FAULT %s %s", kind, fmt.Sprintln(what...))
	r.update(func(record *Record) { record.Faults[kind]++ })
}

// ending puts the end of a fault in the timeline.
func (r *run) ending(kind string, what any, undos ...func()) func() {
	return func() {
		for _, undo := range undos {
			undo()
		}
		r.logf("end of %s %v", kind, what)
	}
}

func (r *run) kill(nodes ...*node) (end func()) {
	r.fault("kill", nodes)
	r.end(syscall.SIGKILL, nodes...)
	return func() { r.start(nodes...) }
}

func (r *run) stop(nodes ...*node) (end func()) {
	r.fault("stop", nodes)
	r.end(syscall.SIGTERM, nodes...)
	return func() { r.start(nodes...) }
}

// powerOff takes nodes off the network, ends them, and drops what they had not synced. Without disks it is a silent kill.
func (r *run) powerOff(nodes ...*node) (end func()) {
	kind := map[bool]string{true: "power-loss", false: "vanish"}[r.layout.disks]
	r.fault(kind, nodes)
	signal(syscall.SIGSTOP, nodes...)
	for _, n := range nodes {
		r.net.unplug(n.name, n.ip)
	}
	r.end(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		if r.layout.disks {
			r.dropUnsynced(n)
		}
	}
	return func() {
		for _, n := range nodes {
			r.net.plug(n.name, n.ip)
			r.start(n)
		}
	}
}

func (r *run) pause(nodes ...*node) (end func()) {
	r.fault("pause", nodes)
	signal(syscall.SIGSTOP, nodes...)
	return r.ending("pause", nodes, func() { signal(syscall.SIGCONT, nodes...) })
}

// stutter lets a node run for only a part of each period.
func (r *run) stutter(n *node, stopped, running time.Duration) (end func()) {
	r.fault("stutter", n, stopped, "stopped,", running, "running")
	ctx, cancel := context.WithCancel(context.Background())
	var done sync.WaitGroup
	done.Go(func() {
		for sleep(ctx, running) {
			signal(syscall.SIGSTOP, n)
			sleep(ctx, stopped)
			signal(syscall.SIGCONT, n)
		}
	})
	return r.ending("stutter", n, cancel, done.Wait)
}

func set(nodes []*node) string {
	var ips []string
	for _, n := range nodes {
		ips = append(ips, n.ip)
	}
	return "{" + strings.Join(ips, ",") + "}"
}

func path(from, to []*node) string { return "ip saddr " + set(from) + " ip daddr " + set(to) }

func (r *run) cut(a, b []*node) (end func()) {
	r.fault("cut", a, "<>", b)
	return r.ending("cut", a, r.net.drop(path(a, b)), r.net.drop(path(b, a)))
}

func (r *run) cutOneWay(from, to []*node) (end func()) {
	r.fault("one-way-cut", from, ">", to)
	return r.ending("one-way cut", from, r.net.drop(path(from, to)))
}

// reset ends the connections between two sets of nodes, and refuses new ones.
func (r *run) reset(a, b []*node) (end func()) {
	r.fault("reset", a, "<>", b)
	return r.ending("reset", a, r.net.reject(path(a, b)), r.net.reject(path(b, a)))
}

// resetSome ends connections in mid-stream, at a few in a thousand of their packets.
func (r *run) resetSome(a, b []*node, inThousand int) (end func()) {
	r.fault("some-resets", a, "<>", b, inThousand)
	chance := fmt.Sprintf(" numgen random mod 1000 < %d", inThousand)
	return r.ending("some resets", a, r.net.reject(path(a, b)+chance), r.net.reject(path(b, a)+chance))
}

// anyCut is a cut in both directions, or in either.
func (r *run) anyCut(random *rand.Rand, a, b []*node) (end func()) {
	switch random.IntN(4) {
	case 0:
		return r.cutOneWay(a, b)
	case 1:
		return r.cutOneWay(b, a)
	}
	return r.cut(a, b)
}

// lose drops a share of the packets between two sets of nodes.
func (r *run) lose(a, b []*node, percent int) (end func()) {
	r.fault("packet-loss", a, "<>", b, percent)
	chance := fmt.Sprintf(" numgen random mod 100 < %d", percent)
	return r.ending("packet loss", a, r.net.drop(path(a, b)+chance), r.net.drop(path(b, a)+chance))
}

// loseLarge drops the large packets between two sets of nodes, as a wrong MTU does.
func (r *run) loseLarge(a, b []*node) (end func()) {
	r.fault("large-packets", a, "<>", b)
	return r.ending("large packets", a, r.net.drop(path(a, b)+" ip length > 1200"), r.net.drop(path(b, a)+" ip length > 1200"))
}

func (r *run) loseLargeOneWay(from, to []*node) (end func()) {
	r.fault("large-packets", from, ">", to)
	return r.ending("large packets", from, r.net.drop(path(from, to)+" ip length > 1200"))
}

// mute drops what a node sends to clients. Their requests still arrive.
func (r *run) mute(n *node) (end func()) {
	r.fault("mute", n)
	return r.ending("mute", n, r.net.dropToClients(n.ip))
}

// slow has a link carry only a part of its budget.
func (r *run) slow(from, to, percent int) (end func()) {
	r.fault("slow-link", sites[from], ">", sites[to], percent)
	r.net.rates[from][to].Store(int64(r.layout.budget * percent / 100))
	return r.ending("slow link", sites[from], func() { r.net.rates[from][to].Store(0) })
}

// lag adds to a link's delay.
func (r *run) lag(from, to int, by time.Duration) (end func()) {
	r.fault("lag", sites[from], ">", sites[to], by)
	r.net.lags[from][to].Store(int64(by))
	return r.ending("lag", sites[from], func() { r.net.lags[from][to].Store(0) })
}

// jumble has a link deliver some packets late, and some twice.
func (r *run) jumble(from, to, percent int) (end func()) {
	r.fault("jumbled-packets", sites[from], ">", sites[to], percent)
	r.net.jumbled[from][to].Store(int64(percent))
	return r.ending("jumbled packets", sites[from], func() { r.net.jumbled[from][to].Store(0) })
}

// shrinkPackets gives all links a smaller MTU, as a tunnel does. The router tells the senders.
func (r *run) shrinkPackets(mtu int) {
	r.fault("small-mtu", mtu)
	shell("ip link set wan mtu %d", mtu)
}

// hangDisk makes each write to a node's disk wait. The node must not be ended meanwhile.
func (r *run) hangDisk(n *node) (end func()) {
	r.fault("hung-disk", n)
	shell("fsfreeze -f %s", r.disk(n))
	return r.ending("hung disk", n, func() { shell("fsfreeze -u %s", r.disk(n)) })
}

// failDisk makes a running node's writes and fsyncs fail. An origin node may then exit. At the end the node is restarted on what had been synced.
func (r *run) failDisk(n *node) (end func()) {
	r.fault("failed-disk", n)
	n.folderHarmed.Store(true)
	n.mayExit.Store(n.role == "origin")
	r.shutDisk(n)
	return r.ending("failed disk", n, func() {
		r.end(syscall.SIGKILL, n)
		n.mayExit.Store(false)
		r.remount(n)
		r.start(n)
	})
}

// fill takes all the room that is left on a node's disk. An origin node may then exit, and is started again at the end.
func (r *run) fill(n *node) (end func()) {
	r.fault("full-disk", n)
	n.folderHarmed.Store(true)
	n.mayExit.Store(n.role == "origin")
	filler := get(os.Create(filepath.Join(r.disk(n), "filler")))
	defer filler.Close()
	for size, step := int64(0), int64(1<<30); step >= 4096; {
		if syscall.Fallocate(int(filler.Fd()), 0, size, step) == nil {
			size += step
		} else {
			step /= 2
		}
	}
	return r.ending("full disk", n, func() {
		shell("rm -f %s; sync -f %s", filler.Name(), r.disk(n))
		time.Sleep(time.Second) // One that has just failed may still be exiting.
		n.mayExit.Store(false)
		r.start(n)
	})
}

// backUp copies the folders of nodes as of one moment, while they are stopped.
func (r *run) backUp(nodes ...*node) {
	signal(syscall.SIGSTOP, nodes...)
	time.Sleep(30 * time.Millisecond)
	for _, n := range nodes {
		backup := r.path(fmt.Sprintf("%s.backup-%d", n.name, len(n.backups)))
		shell("mkdir -p %s; cp -a %[1]s %s", r.folder(n), backup)
		n.backups = append(n.backups, backup)
	}
	signal(syscall.SIGCONT, nodes...)
	r.logf("backed up %v", nodes)
}

// The next three change the folder of a node that is not running.

func (r *run) restore(n *node, backup string) {
	r.fault("old-folder", filepath.Base(backup))
	n.folderHarmed.Store(true)
	shell("rm -rf %s; cp -a %s %[1]s; sync -f %[1]s", r.folder(n), backup)
}

func (r *run) empty(n *node) {
	r.fault("empty-folder", n)
	n.folderHarmed.Store(true)
	shell("rm -rf %s; sync -f %s", r.folder(n), r.disk(n))
}

// damage flips bits in, zeroes a part of, truncates or removes some files. It spares those that name the cluster, and one that is never read.
func (r *run) damage(n *node, random *rand.Rand) {
	var files, done []string
	filepath.WalkDir(r.folder(n), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && entry.Name() != "IDENTITY" && entry.Name() != "reserved-room" && get(entry.Info()).Size() > 0 {
			files = append(files, path)
		}
		return nil
	})
	random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	for _, file := range files[:min(len(files), 1+random.IntN(4))] {
		data := get(os.ReadFile(file))
		at, how := random.IntN(len(data)), pick(random, []string{"flip", "flip", "zero", "truncate", "remove"})
		switch how {
		case "flip":
			data[at] ^= 1 << random.IntN(8)
		case "zero":
			clear(data[at:min(len(data), at+4096)])
		case "truncate":
			data = data[:at]
		}
		must(os.WriteFile(file, data, 0o644))
		if how == "remove" {
			must(os.Remove(file))
		}
		done = append(done, fmt.Sprintf("%s %s at %d", how, strings.TrimPrefix(file, r.folder(n)), at))
	}
	shell("sync -f %s", r.disk(n))
	r.fault("damaged-folder", n, done)
	n.folderHarmed.Store(true)
}

// spoil leaves a node that is not running with an old, empty or damaged folder.
func (r *run) spoil(n *node, random *rand.Rand) {
	switch choice := random.IntN(4); {
	case choice == 0:
		r.empty(n)
	case choice == 1 || len(n.backups) == 0:
		r.damage(n, random)
	default:
		r.restore(n, pick(random, n.backups))
	}
}

// retire says that nodes which are not running will never be started again.
func (r *run) retire(nodes ...*node) {
	for _, n := range nodes {
		n.retired.Store(true)
		if n.serves() {
			r.update(func(record *Record) { record.Hosts[n.host].Retired = true })
		}
	}
}

// hold lets faults last for a time, and then ends them in order.
func hold(d time.Duration, ends ...func()) {
	time.Sleep(d)
	for _, end := range ends {
		end()
	}
}

func one(n *node) []*node { return []*node{n} }

func without(nodes []*node, others ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(others, n) })
}

func shuffled(random *rand.Rand, nodes []*node) []*node {
	nodes = slices.Clone(nodes)
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// abroad returns the origin nodes and relays of all other sites.
func (r *run) abroad(site int) []*node {
	return without(r.find(anySite, "origin", "relay"), r.find(site)...)
}

func (r *run) anyRegion(random *rand.Rand) int { return 1 + random.IntN(r.layout.regions) }
