//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

type scenario struct {
	name, about string
	layout      func(*rand.Rand) layout
	play        func(*run)
	large       bool // It needs the cores of two clusters.
	clocks      bool // It steps wall clocks.
	upgrades    bool // Nodes run the program of --earlier until they are upgraded.
	plant       bool // If all held, plant false entries in its record.
}

// clusters is how many places of --jobs it takes.
func (s scenario) clusters() int {
	if s.large {
		return 2
	}
	return 1
}

const (
	second = time.Second
	length = 100 * second // Of most scenarios' faults.
	limit  = 2 * time.Minute
)

// scenarios has those that can take longest first.
var scenarios = []scenario{
	{name: "lifecycle", about: "two models go through exports, imports, releases, rollbacks, drops, expiry and rescues, beside moves, changes of relays and losses of power", layout: with(either, disks, longBound, spare, shortHistory, withOperatedModels), play: playLifecycle},
	{name: "thin", about: "in a mesh, six relays share the least budget, and a region is cut off for 6 s", layout: with(mesh, thin, threeOrigins), play: func(r *run) {
		hold(6*second, r.cut(r.find(1), r.abroad(1)))
		r.awaitWarning("P10", time.Minute, "region_silent", false)
	}},
	{name: "reshard", about: "a region goes to another number of shards, on a full mesh", layout: with(mesh, roomyBound, small), play: reshard},
	{name: "together", about: "the origin grows and shrinks, releases are switched and the base is rolled back, all at once and among faults", layout: with(either, small, disks, threeOrigins, sixGroups, spare, shortHistory), play: together},
	{name: "releases", about: "releases are filled, promoted, taken back and retired in one region, among all kinds of fault", layout: with(either, small, disks, threeOrigins, spare), play: releases},
	{name: "rollbacks", about: "past moments are exported and rolled back to, beside guards and expiry, among all kinds of fault", layout: with(either, small, disks, threeOrigins, spare, shortHistory, withGuards, withExpiry), play: rollbacks},
	{name: "expiry", about: "rows expire and guards refuse others, among all kinds of fault", layout: with(either, small, disks, shortBound, withGuards, withExpiry), play: expiry},
	{name: "two-models", about: "a second model outruns its share, and the first may fail no lookup; then all kinds of fault", layout: with(either, small, disks, roomyBound, withAds), play: twoModels},
	{name: "growing", about: "the origin grows and shrinks; first when no call may fail, and then among cuts and losses of power", layout: with(either, small, disks, threeOrigins, sixGroups, longBound), play: growing},
	{name: "rolling", about: "every node is restarted in turn, and no call may fail", layout: with(either, roomyBound, small), play: rolling},
	{name: "sick", about: "origin nodes and relays stutter or lose packets, one at a time, and no lookup may fail", layout: with(either, roomyBound), play: sick},
	{name: "change-relays", about: "relays are replaced one by one, and no lookup may fail", layout: with(either, roomyBound), play: changeRelays},
	{name: "change-in-chaos", about: "relays are replaced while nodes restart", layout: either, play: changeInChaos},
	{name: "replace-all", about: "all of a shard's relays are lost or cut off, and new ones are listed, while hosts restart", layout: with(either, tightBound), play: replaceAll},
	{name: "replace-ahead", about: "a relay that is ahead of its sibling is replaced, while its hosts restart", layout: with(either, longBound), play: replaceAhead},
	{name: "call-off", about: "changes of relays reach the files one by one, and are called off half way", layout: either, play: callOff},
	{name: "storm", about: "a region is cut off until tombstones expire, and the others may fail no lookup", layout: with(either, roomyBound), play: storm},
	{name: "first-link", about: "direct regions get their first link to each other, while nodes restart", layout: with(direct, noEgress), play: firstLink},
	{name: "restore", about: "the whole origin is restored from an older backup", layout: either, play: restoreOrigin},
	{name: "override", about: "two origin nodes are lost, and the third goes on after freshet override", layout: with(either, threeOrigins), play: override},
	{name: "override-stuck", about: "one origin node is gone and another has restarted; the override may lose nothing", layout: with(either, threeOrigins, small, disks, longBound), play: overrideStuck},
	{name: "override-early", about: "as override-stuck, but the two nodes that are up have only just stopped being cut from each other", layout: with(either, threeOrigins, small, disks, longBound), play: func(r *run) {
		overrideBeside(r, func(heal func()) { hold(between(r.random, 6, 14), heal) })
	}},
	{name: "two-disks", about: "two origin nodes come back on bad folders; what the third had may not be lost", layout: with(either, threeOrigins, small, longBound), play: twoDisks},
	{name: "replace", about: "an origin node is lost, and freshet replace moves its seats", layout: with(either, disks, threeOrigins), play: replace},
	{name: "one-down", about: "one relay, origin node or link at a time is dead for longer than the bound, and no lookup may fail", layout: with(either, roomyBound), play: oneDown},
	{name: "bad-path", about: "one node at a time has a bad path to some others for longer than the bound, and no lookup may fail", layout: with(either, threeOrigins, quick), play: badPath},
	{name: "siblings-cut", about: "siblings are cut only from each other, and no lookup may fail", layout: with(either, roomyBound), play: siblingsCut},
	{name: "halves", about: "siblings are cut from each other until each can serve only half, and then their plain host dies", layout: with(direct, small, tightBound, twoServingRelays), play: func(r *run) {
		pair := r.find(1, "relay")
		heal := r.cut(pair[:1], pair[1:])
		time.Sleep(r.layout.bound + 5*second)
		hold(15*second, r.kill(r.hostsOf(pair[0])...), heal)
	}},
	{name: "slow-link", about: "a link carries less than its budget", layout: with(either, tightBound), play: slowLink},
	{name: "round-slow-link", about: "in a mesh with room to spare, one link carries a small part of its budget, and no lookup may fail", layout: with(mesh, roomyBound, spare), play: func(r *run) {
		from, to := r.anyLink(r.random)
		end := r.served("P25")
		hold(length, r.slow(from, to, 2+r.random.IntN(8)), end)
	}},
	{name: "large-layers", about: "all kinds of fault, while dense layers of up to 3 MB take seconds to cross", layout: with(either, small, largeLayers), play: chaos},
	{name: "chaos-direct", about: "all kinds of fault at once, on direct links", layout: with(direct, disks), play: chaos},
	{name: "chaos-mesh", about: "all kinds of fault at once, in a mesh", layout: with(mesh, disks), play: chaos},
	{name: "power", about: "losses of power that drop unsynced writes: single nodes, regions, the origin, everything", layout: with(either, disks), play: power},
	{name: "reused-logs", about: "the origin loses power while it writes over old files of its log", layout: with(direct, small, disks, threeOrigins, longBound, spare, wideExtraTable), play: reusedLogs, large: true},
	{name: "tangle", about: "hosts restart while one relay is behind and the other is away", layout: with(either, disks), play: func(r *run) {
		r.chaos(length, 4, []mischief{tangle}, []mischief{tangle})
	}},
	{name: "falling-behind", about: "on a link with room to spare, relays and hosts fall behind and catch up while their senders change", layout: with(direct, small, disks, threeOrigins, shortBound, wideLinks), play: fallingBehind},
	{name: "both-relays", about: "a shard loses both relays at once, with their folders", layout: either, play: func(r *run) {
		r.chaos(length, 10, []mischief{loseBothRelays}, []mischief{badFolder("host"), restart("origin"), cutLink})
	}},
	{name: "origin-chaos", about: "all kinds of fault at the origin", layout: with(direct, disks, small, threeOrigins), play: func(r *run) {
		r.chaos(length, 2, []mischief{badFolder("origin"), badFolder("origin"), rollBackBesideLaggard, restart("origin"), freeze("origin"), cutPower("origin"), restartOrigin},
			[]mischief{isolate("origin"), loseAcknowledgements, sicken("origin")})
	}},
	{name: "sublease", about: "relays of a full mesh lose sight of each other and of their links, and must keep the budgets", layout: with(mesh, threeRegions, heavy), play: sublease},
	{name: "take-back", about: "a relay takes back what it has subleased of a full link, again and again, and the budget must hold", layout: with(mesh, small, twoServingRelays, threeOrigins, longBound, narrow), play: takeBack},
	{name: "resets", about: "the network resets connections in mid-stream, while nodes come back on bad folders", layout: with(either, small), play: func(r *run) {
		r.chaos(length, 2, []mischief{breakConnections("origin")}, []mischief{breakConnections("relay")}, []mischief{breakConnections("relay", "host")},
			[]mischief{badFolder("relay", "host"), restart("origin")})
	}},
	{name: "islands", about: "parts of the cluster are cut off past the bound, some with a deposed leader, and restart meanwhile", layout: with(either, shortBound), play: func(r *run) {
		r.chaos(length, 6, []mischief{island}, []mischief{restart("host", "relay"), freeze("origin", "relay", "host")})
	}},
	{name: "tombstones", about: "all kinds of fault, with a bound so short that tombstones expire meanwhile", layout: with(either, shortBound, disks), play: chaos},
	{name: "crash-loops", about: "nodes are killed again and again as they start", layout: with(either, small), play: func(r *run) {
		r.chaos(length*3/4, 3, []mischief{crashLoop("origin")}, []mischief{crashLoop("relay")}, []mischief{crashLoop("host", "relay")})
	}},
	{name: "lopsided", about: "the way back to the origin has a twelfth of the budget, through restarts and cuts", layout: with(direct, lopsided), play: strainLinks},
	{name: "cold-starts", about: "the origin loses power after a relay has died, and together with one; it must wait only for the second", layout: with(either, small, disks, longBound), play: coldStarts},
	{name: "resume-interrupted", about: "a leader is killed just as it has taken an operator's resume", layout: with(direct, small, disks, threeOrigins, longBound), play: resumeInterrupted},
	{name: "restore-hidden", about: "the origin is restored while the only region that is ahead is down; it may acknowledge nothing until it is reopened", layout: with(direct, small, disks, longBound), play: restoreHidden},
	{name: "restore-and-wipe", about: "the origin is restored from an older backup, and then one relay or host at a time loses its folder", layout: with(either, small), play: restoreAndWipe},
	{name: "restore-unseen", about: "the origin is restored from an older backup, and a relay loses its folder while its sibling is away", layout: with(either, small), play: restoreUnseen},
	{name: "restore-host", about: "the origin is restored and the relays lose their folders; a plain host crashes, and keeps its own", layout: with(direct, small, longBound), play: restoreHost},
	{name: "restore-relays", about: "as restore-host, but the emptied relays may not go backward either", layout: with(direct, small, longBound, twoServingRelays), play: restoreRelays},
	{name: "tables", about: "a table is dropped and used again, and precisions change, while nodes come back on old folders", layout: with(either, shortBound), play: tables},
	{name: "budgets", about: "budgets are lowered and raised while nodes restart", layout: either, play: budgets},
	{name: "restore-salvage", about: "the origin is restored; a region's rows are salvaged, and imported after the override", layout: with(either, small, longBound), play: keepRegionsRows(salvageOverrideImport)},
	{name: "restore-import", about: "the origin is restored; a region's rows are salvaged, and imported before the override", layout: with(either, small, longBound), play: keepRegionsRows(salvageImportOverride)},
	{name: "restore-aside", about: "the origin is restored and overridden; the rows that a region set aside are imported", layout: with(either, small, longBound), play: keepRegionsRows(overrideSalvageImport)},
	{name: "restore-interrupted", about: "as restore-aside, but the override, the import and the redelete are killed, and so are nodes while they run", layout: with(either, small, longBound, interrupted), play: keepRegionsRows(overrideSalvageImport)},
	{name: "restore-catalog", about: "a restore loses a bound of off and a table's shape; after the override the regions must go by the origin's", layout: with(either, small, quick), play: restoreCatalog},
	{name: "begin-again", about: "the origin's volumes are not mounted, and later gone; a new cluster is loaded from a region's salvaged rows", layout: with(either, small, longBound), play: beginAgain},
	{name: "newer-folders", about: "the origin is started on a backup, and goes back to its newer folders node by node", layout: with(either, small, threeOrigins, shortBound), play: newerFolders},
	{name: "lost-history", about: "the member that an override left out returns, and must then count as a disk", layout: with(either, small, threeOrigins, longBound), play: lostHistory},
	{name: "override-cut", about: "an override is given behind a cut, while the majority goes on; nothing may be lost", layout: with(either, small, threeOrigins, longBound), play: overrideBehindCut},
	{name: "override-loading", about: "an override is given while the node with every row is loading; nothing may be lost", layout: with(direct, threeOrigins, longBound, ballast(1_500_000)), play: overrideLoading, large: true},
	{name: "override-intact", about: "an intact origin disk returns after an override, and its rows must come back", layout: with(either, small, threeOrigins, disks, longBound), play: overrideIntactDisk},
	{name: "override-merge", about: "as override-intact, but the trainers run on, and the merge may overwrite none of their writes", layout: with(either, small, threeOrigins, disks, longBound), play: overrideAndMerge},
	{name: "override-ahead", about: "two origin disks are lost while a region has their rows, which an override must not destroy", layout: with(either, small, threeOrigins, longBound), play: overrideRegionAhead},
	{name: "override-relays", about: "an override loses a change of relays; the region must keep those that it has", layout: with(either, small, threeOrigins, longBound), play: overrideRelays},
	{name: "bulk-delete", about: "most of a large table is deleted behind a cut, and the regions are catching up when the tombstones expire", layout: with(direct, threeOrigins, twoServingRelays, bulky, ballast(2_000_000)), play: bulkDelete, large: true},
	{name: "bulk-delete-chaos", about: "most of a large table is deleted on full links, while nodes restart on old folders", layout: with(either, bulky, ballast(600_000)), play: bulkDeleteInChaos, large: true},
	{name: "snapshots", about: "exports and imports are interrupted and run again, while origin nodes fail", layout: with(either, small, longBound), play: snapshots},
	{name: "late-answers", about: "answers are held up on their way to patient Go and Python Readers, as a region nears the bound", layout: with(direct, small, shortBound, spare, withPython), play: lateAnswers},
	{name: "python", about: "all kinds of fault at once, with a Python Publisher and Python Readers", layout: with(either, small, disks, withPython), play: chaos},
	{name: "python-rolling", about: "every node is restarted in turn, and no Python call may fail either", layout: with(either, roomyBound, small, withPython), play: rolling},
	{name: "clocks", about: "wall clocks are stepped by seconds to days, while leaders change and regions are cut off past the bound", layout: with(either, shortBound), play: clocks, clocks: true},
	{name: "full-disks", about: "disks fill up; first one at a time, when no call may fail, and then among losses of power", layout: with(either, small, disks, threeOrigins, quick), play: fullDisks},
	{name: "idle", about: "all kinds of fault, while the writers mostly rest", layout: with(either, shortBound, disks), play: idle},
	{name: "elections", about: "leaders change every few seconds while relays lose power; the origin may not seem behind", layout: with(either, small, disks), play: elections},
	{name: "standstill", about: "whole sites, or all nodes, are paused for about the bound", layout: with(either, shortBound), play: standstill},
	{name: "names-return", about: "a shard's relays are replaced and then listed again, while hosts restart on old folders", layout: with(either, small), play: namesReturn},
	{name: "region-returns", about: "a region is taken out of the files while it runs, and is added again", layout: with(either, small, shortBound), play: regionReturns},
	{name: "upgrade", about: "every node goes from the program of --earlier to this one, among cuts", layout: with(either, small, longBound), play: upgrade, upgrades: true},
	{name: "upgrade-in-chaos", about: "the program of --earlier loses power everywhere; this one takes over its folders, among all kinds of fault", layout: with(either, small, disks), play: upgradeInChaos, upgrades: true},
	{name: "wandering-seats", about: "of five origin nodes one after another is replaced and comes back, among cuts and losses of power", layout: with(direct, small, disks, longBound, fiveOrigins), play: wanderingSeats},
	{name: "audits", about: "all kinds of fault, while every copy is audited every few seconds and tombstones expire", layout: with(either, small, shortBound, spare, feeds("audit_every: 3s")), play: chaos},
	{name: "plain-feeds", about: "all kinds of fault, with oldest-first, raw rows and no refills", layout: with(either, small, shortBound, spare, feeds("policy: oldest-first, coding: raw, refill: off")), play: chaos},
	{name: "flips", about: "bits flip anywhere in the memory of running nodes, among cuts that outlast the bound", layout: with(either, small, shortBound, threeOrigins), play: flips(anyWord)},
	{name: "flipped-versions", about: "as flips, but only in versions, frontiers, floors and marks", layout: with(either, small, shortBound, threeOrigins), play: flips(anyVersion)},
	{name: "failing-disks", about: "disks hang, or fail under their running nodes, two of the origin's at a time", layout: with(either, small, disks, threeOrigins), play: failingDisks},
	{name: "jumbled-links", about: "packets overtake each other, arrive twice and must shrink, while nodes pause; the budgets must hold", layout: with(either, small, heavy), play: jumbledLinks},
	{name: "jumbled-lopsided", about: "the same, where the way back has a twelfth of the budget", layout: with(direct, small, lopsided), play: jumbledLinks},
	{name: "four-regions", about: "all kinds of fault in a ring of four regions, with from one to six groups", layout: fourRegions, play: chaos, large: true},
	{name: "new-tables", about: "small tables are added, emptied and filled again, while tombstones expire and nodes come back on old folders", layout: with(either, small, sparse), play: newTables},
	{name: "no-bound", about: "as new-tables, with the bound off, so that no host can hide a step backward by refusing for age", layout: with(either, small, sparse, noBound), play: newTables},
	{name: "dead-hosts", about: "one group is down past the bound, so that no host is wholly ready, and then six plain hosts of a shard die", layout: with(direct, small, shortBound, twoServingRelays, fiveOrigins, sixHosts), play: func(r *run) {
		start := r.kill(r.origins()[:2]...) // Only group 0 has seats on both.
		time.Sleep(r.layout.bound + 10*second)
		hold(20*second, r.kill(r.find(1, "host")...), start)
	}},
	{name: "odd-weights", about: "all kinds of fault, while weights and importances jump between zero, the least and the greatest", layout: with(either, small, shortBound, oddWeights), play: chaos},
	{name: "late-resends", about: "a leader is paused while a long route loses its packets, and its kernel resends them once its share has moved", layout: with(direct, small, threeOrigins, longBound, oneFullLink), play: lateResends},
	{name: "mixed-folders", about: "nodes come back on files of two moments, or lose their folders as they run", layout: with(either, small, threeOrigins), play: mixedFolders},
	{name: "no-descriptors", about: "running nodes can open no file or connection for a while, among restarts and resets", layout: with(either, small, shortBound, threeOrigins), play: noDescriptors},
	{name: "forbidden-files", about: "nodes may not read or write some of their files for a while, up to all of a site at once; nothing may be lost", layout: with(either, small, threeOrigins, longBound), play: forbiddenFiles},
	{name: "unlisted-hosts", about: "hosts are cut off from relays that do not serve, for over a minute but within the bound, and no lookup may fail", layout: with(direct, longBound, dedicatedRelays, withPython), play: unlistedHosts},
	{name: "moving-relays", about: "relays move to other addresses under their names; the old processes run on, and hosts restart", layout: with(either, small, longBound, twoServingRelays), play: moveRelays},
	{name: "reshard-in-chaos", about: "a region goes to another number of shards, while its nodes come back on bad folders", layout: with(direct, small, longBound), play: reshardInChaos},
	{name: "lower-bound", about: "a bound that was off is made short; folders from before come back in parts that are cut off for longer", layout: with(either, small, shortBound, noBound), play: lowerBound},
	{name: "odd-shapes", about: "all kinds of fault, with from 3 to 61 partitions that divide evenly among neither groups nor shards", layout: oddShape, play: chaos},
	{name: "killed-trainers", about: "trainers are killed with requests on their way, and a successor takes their rows; nothing reads the origin", layout: with(direct, small, threeOrigins, withInherited), play: killedTrainers},
	{name: "unstamped", about: "publishes without a stamp, and malformed ones, while origin nodes lose each other's answers", layout: with(direct, small, careless), play: func(r *run) {
		r.chaos(length*3/4, 1, []mischief{breakConnections("origin"), isolate("origin")}, []mischief{restart("origin"), sicken("origin"), loseAcknowledgements})
	}},
	{name: "planted", about: "no fault and no failed call; then false entries are planted in the record, which the checkers must catch", layout: with(direct, small, tightBound), play: control, plant: true},
}

// The load outruns every budget here, but a region that is left in peace stays within the target.

func direct(random *rand.Rand) layout {
	l := layout{regions: 2, shards: 1 + random.IntN(2), hosts: 1, relays: 2, origins: 3, groups: 3, load: 100, layer: 1500, budget: 600_000, target: 20 * second, bound: 30 * second}
	l.dedicated = random.IntN(5) == 0
	if l.dedicated {
		l.hosts = 2
	}
	if random.IntN(3) == 0 {
		l.egress = l.budget * 9 / 5
	}
	if random.IntN(5) == 0 {
		l.memory = "1MiB"
	}
	if random.IntN(2) == 0 { // A host that refuses for age cannot show that it would have gone backward.
		l.bound = 150 * second
	}
	switch random.IntN(8) {
	case 0:
		l.shards, l.relays = 1, 3
	case 1:
		l.hostShards = 3 - l.shards
	case 2:
		l.origins = 5
	}
	return l
}

func mesh(random *rand.Rand) layout {
	l := direct(random)
	l.mesh, l.budget, l.egress = true, 400_000, 0
	if random.IntN(3) == 0 {
		threeRegions(&l)
	}
	return l
}

func fourRegions(random *rand.Rand) layout {
	l := with(mesh, small, disks)(random)
	l.regions, l.ring, l.groups = 4, true, pick(random, []int{1, 2, 4, 6})
	return l
}

func oddShape(random *rand.Rand) layout {
	l := with(either, disks)(random)
	l.partitions, l.groups = pick(random, []int{3, 5, 7, 61}), 2+random.IntN(2)
	return l
}

func either(random *rand.Rand) layout {
	return pick(random, []func(*rand.Rand) layout{direct, mesh})(random)
}

func with(base func(*rand.Rand) layout, changes ...func(*layout)) func(*rand.Rand) layout {
	return func(random *rand.Rand) layout {
		l := base(random)
		for _, change := range changes {
			change(&l)
		}
		return l
	}
}

func threeRegions(l *layout)     { l.regions, l.shards, l.budget = 3, 1, 300_000 }
func threeOrigins(l *layout)     { l.origins = 3 }
func fiveOrigins(l *layout)      { l.origins = 5 }
func sixGroups(l *layout)        { l.groups = 6 }
func wideExtraTable(l *layout)   { l.extraTable = 1024 }
func sixHosts(l *layout)         { l.regions, l.hosts, l.hostShards, l.egress = 1, 6, 0, 0 }
func careless(l *layout)         { l.careless = true }
func dedicatedRelays(l *layout)  { l.relays, l.dedicated, l.hosts = 2, true, 2 }
func interrupted(l *layout)      { l.interrupted = true }
func oddWeights(l *layout)       { l.odd = true }
func heavy(l *layout)            { l.load = 170 }
func spare(l *layout)            { l.budget *= 4 }
func largeLayers(l *layout)      { l.layer, l.budget, l.egress = 750_000, 6*l.budget, 6*l.egress }
func twoServingRelays(l *layout) { l.relays, l.dedicated = 2, false }
func disks(l *layout)            { l.disks = true }
func small(l *layout)            { l.shards = 1 }
func noEgress(l *layout)         { l.egress = 0 }

func shortBound(l *layout) {
	l.target, l.bound, l.budget, l.egress = 6*second, 10*second, 2*l.budget, 2*l.egress
}
func lopsided(l *layout) { l.lopsided, l.budget, l.egress, l.load = true, 1_200_000, 0, 200 }

// narrow keeps a link between regions full, at a budget of which the senders set little aside.
func narrow(l *layout) {
	l.narrow, l.regions, l.hosts, l.budget, l.load, l.memory, l.feeds = true, 2, 0, 4_000_000, 250, "", "coding: raw"
}

// oneFullLink has a budget of which the others' floors are a small part.
func oneFullLink(l *layout) {
	l.regions, l.hosts, l.relays, l.dedicated = 1, 0, 2, false
	l.budget, l.egress, l.load, l.memory, l.feeds, l.extraTable = 16_000_000, 0, 30, "", "coding: raw", 1024
}

func thin(l *layout) {
	l.regions, l.shards, l.relays, l.hosts, l.dedicated = 2, 3, 2, 0, false
	l.budget, l.egress, l.load, l.target, l.bound = 100_000, 0, 6, 40*second, 60*second
}

// roomyBound is for scenarios in which no lookup may fail. The seconds that a failover takes do not shrink
// with the target, so with only 10 s between target and bound, a refusal would say nothing about the defaults.
func roomyBound(l *layout) { l.bound = 50 * second }

// quick is roomyBound for a shorter target, so that a fault need not last so long.
func quick(l *layout) {
	l.target, l.bound, l.budget, l.egress = 10*second, 35*second, l.budget*3/2, l.egress*3/2
}

// bulky leaves time for a checkpoint within two bounds, so that tombstones expire on time.
func bulky(l *layout) { l.target, l.bound, l.load, l.egress, l.memory = 8*second, 18*second, 20, 0, "" }

// sparse has tombstones expire within most faults.
func sparse(l *layout) {
	l.sparse, l.load, l.target, l.bound, l.budget, l.egress = 12, 30, 3*second, 6*second, 2*l.budget, 2*l.egress
}

func noBound(l *layout) { l.boundOff = true }

func feeds(fields string) func(*layout) { return func(l *layout) { l.feeds = fields } }

func withPython(l *layout) { l.python, l.load = true, l.load*4/5 }

func longBound(l *layout)  { l.bound = 150 * second }
func tightBound(l *layout) { l.bound = 30 * second }

func control(r *run) {
	endServed, endPublished := r.served("P7"), r.published("P28", 5*second)
	time.Sleep(40 * second)
	// A budget that is 3% lower is broken only once some window has been over 97% full, which a full link is only just.
	for until := time.Now().Add(limit); r.fullest() <= 0.97 && time.Now().Before(until); {
		time.Sleep(second)
	}
	hold(0, endServed, endPublished)
}

func chaos(r *run) {
	r.chaos(length, 5,
		[]mischief{restart("origin"), freeze("origin"), badFolder("origin"), isolate("origin"), sicken("origin"), loseAcknowledgements, restartOrigin},
		[]mischief{restart("relay"), freeze("relay"), badFolder("relay"), badFolder("relay"), isolate("relay"), sicken("relay"), restartRegion},
		[]mischief{restart("host"), badFolder("host"), freeze("host"), isolate("host"), cutSiblings, cutLink, cutRelayLink, badLink})
}

func power(r *run) {
	region := func(r *run, random *rand.Rand) { r.restartSite(random, r.anyRegion(random), r.powerOff) }
	allOrigins := func(r *run, random *rand.Rand) { r.restartSite(random, 0, r.powerOff) }
	r.chaos(length*3/4, 5, []mischief{cutPower("origin"), allOrigins}, []mischief{cutPower("relay"), cutPower("relay"), cutPower("host"), region})
	r.recover()
	// What was acknowledged must now be on two disks, since the third is lost too.
	end := r.powerOff(shuffled(r.random, r.find(anySite))...)
	r.spoil(pick(r.random, r.origins()), r.random)
	hold(second, end)
}

func sublease(r *run) {
	r.chaos(length*3/2, 3,
		[]mischief{cutSiblings, splitRelays, splitRelays, isolate("relay")},
		[]mischief{restart("relay"), freeze("relay"), sicken("relay"), restart("origin"), freeze("origin")},
		[]mischief{cutLink, cutRelayLink, badLink})
}

// takeBack has all of a region's rows come over one narrow link. Each relay in turn loses its connections over it for a moment.
// It then feeds nothing there, so it subleases its part to its sibling, and it needs that part back as soon as it is dialled again.
func takeBack(r *run) {
	from, to := r.find(1, "relay"), r.find(2, "relay")
	defer r.cut(r.origins(), to)()
	time.Sleep(15 * second)
	since := r.now()
	for i := range 8 {
		hold(between(r.random, 0.8, 2), r.reset(one(from[i%2]), to))
		time.Sleep(7 * second)
	}
	pace := Budget{Span{since, r.now()}, sites[1], sites[2], r.layout.budget / 4}
	r.update(func(record *Record) { record.Paces = append(record.Paces, pace) })
}

// lateResends has the link take a long route, lose a leader's packets while that is paused, and come back on the short one.
func lateResends(r *run) {
	defer r.flood(6000, 100*time.Millisecond)() // 24 Mbit/s
	for range 3 {
		delay := pick(r.random, []time.Duration{125, 175, 275}) * time.Millisecond
		there, back := r.lag(0, 1, delay), r.lag(1, 0, delay)
		r.reset(r.origins(), r.find(1))() // So that no connection remembers the shorter round trip.
		time.Sleep(14 * second)
		led := map[string]int{}
		for _, g := range r.status().GetGroups() {
			led[g.Leader]++
		}
		leader := slices.MaxFunc(r.origins(), func(a, b *node) int { return led[a.name] - led[b.name] })
		heal := r.cutOneWay(one(leader), r.find(1))
		time.Sleep(between(r.random, 0.7, 1))
		resume := r.pause(leader)
		hold(between(r.random, 1.4, 2.2), there, back, heal)
		hold(14*second, resume)
	}
}

func strainLinks(r *run) {
	r.chaos(length*3/4, 6, []mischief{cutLink, badLink, badLink}, []mischief{restartRegion, restartOrigin, freeze("origin", "relay"), crashLoop("origin", "relay")})
}

// tables follows docs/tables.md, and docs/sizing.md, "Switch it on".
func tables(r *run) {
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(func() {
		r.chaos(length, 4, []mischief{badFolder("relay", "host"), loseBothRelays}, []mischief{badFolder("origin"), restart("origin"), cutLink, island})
	})
	edit := func(retired bool) {
		r.model.mu.Lock()
		r.model.tables[stepTable].retired = retired
		r.model.tables[autoTable].precision = pick(r.random, []string{"auto", "exact", "2^-5", "2^-12"})
		r.model.mu.Unlock()
		r.configure(r.find(anySite)...)
	}
	for range 2 {
		time.Sleep(between(r.random, 2, 10))
		r.dropping.Store(true)
		time.Sleep(2 * second)
		edit(true)
		r.fault("drop")
		for group := range r.layout.groups {
			r.drop(stepTable, group)
		}
		time.Sleep(between(r.random, 0, 25))
		edit(false)
		time.Sleep(3 * second)
		r.dropping.Store(false)
	}
}

func budgets(r *run) {
	usual := r.layout.budget
	for range 4 {
		r.changeBudget(pick(r.random, []int{usual / 2, usual * 3 / 4, usual, usual * 3}), 0)
		r.chaos(12*second, 3, []mischief{cutPower("origin", "relay"), cutSiblings, restart("origin", "relay")})
	}
	r.changeBudget(usual, 0)
}

func slowLink(r *run) {
	from, to := r.anyLink(r.random)
	end := r.slow(from, to, 10+r.random.IntN(60))
	r.chaos(length*3/4, 8, []mischief{restart("host", "relay"), restart("origin")})
	end()
}

// lateAnswers cuts a region off, and holds up all that its hosts send to clients from just before the bound until well after.
func lateAnswers(r *run) {
	for site := 1; site <= r.layout.regions; site++ {
		readers := []func(...query){r.goReader(site, time.Minute, byGRPC), r.goReader(site, time.Minute, byDirectConnections), r.pythonReader(site, time.Minute)}
		for range 2 {
			heals := []func(){r.cut(r.find(site), r.abroad(site))}
			var lookups sync.WaitGroup
			lookUp := func(d time.Duration) {
				for until := time.Now().Add(d); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
					for _, reader := range readers {
						rows := r.model.draw(r.random, exactTable, 10)
						lookups.Go(func() { reader(query{exactTable, rows}) })
					}
				}
			}
			lookUp(r.layout.bound - between(r.random, 2, 4))
			for _, n := range r.find(site) {
				heals = append(heals, r.mute(n))
			}
			lookUp(second)
			hold(between(r.random, 3, 5), heals...)
			lookups.Wait()
			r.recover()
			time.Sleep(3 * second)
		}
	}
}

// clocks keeps within the week by which docs/security.md lets a clock be behind.
func clocks(r *run) {
	step := func(roles ...string) mischief {
		return func(r *run, random *rand.Rand) {
			size := pick(random, []time.Duration{0, 3 * second, 25 * second, time.Hour, 72 * time.Hour})
			r.stepClock(pick(random, r.find(anySite, roles...)), size*pick(random, []time.Duration{-1, 1}))
		}
	}
	r.chaos(length, 2, []mischief{step("origin")}, []mischief{step("relay", "host")},
		[]mischief{restart("origin"), restart("origin"), restartOrigin, badFolder("origin")}, []mischief{island, tangle, badFolder("relay", "host")})
}

// fullDisks follows docs/origin.md, "What the origin survives", and docs/runbook.md, "FreshetNodeTrouble".
func fullDisks(r *run) {
	served, published := r.served("P31"), r.published("P31", 10*second)
	site := r.anyRegion(r.random)
	hold(r.layout.bound+5*second, r.fill(pick(r.random, r.origins())), r.fill(pick(r.random, r.find(site, "relay"))), r.fill(pick(r.random, r.find(site, "host"))), served, published)
	r.recover()
	full := func(roles ...string) mischief {
		return func(r *run, random *rand.Rand) {
			n := pick(random, r.find(anySite, roles...))
			using(one(n), func() {
				end := r.fill(n)
				time.Sleep(between(random, 1, 10))
				r.down(random, n)()
				hold(between(random, 1, 8), end)
			})
		}
	}
	r.chaos(length*3/4, 2, []mischief{full("origin")}, []mischief{full("origin"), cutPower("origin")}, []mischief{full("relay", "host")}, []mischief{full("relay"), tangle})
}

func failingDisks(r *run) {
	spoil := func(roles ...string) mischief {
		return func(r *run, random *rand.Rand) {
			n := pick(random, r.find(anySite, roles...))
			using(one(n), func() {
				hold(second+moments(random, 25), pick(random, []func(*node) func(){r.hangDisk, r.failDisk})(n))
			})
		}
	}
	r.chaos(length, 3, []mischief{spoil("origin")}, []mischief{spoil("origin"), cutPower("origin"), isolate("origin")},
		[]mischief{spoil("relay", "host")}, []mischief{spoil("relay"), tangle})
}

func jumbledLinks(r *run) {
	jumble := func(r *run, random *rand.Rand) {
		from, to := r.anyLink(random)
		percent := pick(random, []int{2, 10, 30})
		hold(between(random, 12, 20), r.jumble(from, to, percent), r.jumble(to, from, percent))
	}
	for _, mtu := range []int{1280, 576} {
		r.shrinkPackets(mtu)
		r.chaos(length/2, 4, []mischief{jumble}, []mischief{freeze("origin", "relay"), restart("origin", "relay"), badLink})
	}
}

// rolling follows docs/upgrade.md, "Restart a cluster node by node".
func rolling(r *run) {
	defer r.served("P36")()
	defer r.published("P36", 5*second)()
	roll := func(nodes []*node) {
		for _, n := range nodes {
			r.stop(n)()
			r.awaitReady("P24", limit, n)
		}
	}
	roll(shuffled(r.random, r.origins()))
	var regions sync.WaitGroup
	for site := 1; site <= r.layout.regions; site++ {
		nodes := slices.Concat(shuffled(r.random, r.find(site, "relay")), r.find(site, "host"))
		regions.Go(func() { roll(nodes) })
	}
	regions.Wait()
	time.Sleep(20 * second)
}

func sick(r *run) {
	for _, role := range []string{"origin", "relay"} {
		end := r.served(map[string]string{"origin": "P30", "relay": "P27"}[role])
		hold(60*second, r.sickness(r.random, pick(r.random, r.find(anySite, role))))
		hold(20*second, end)
	}
}

func oneDown(r *run) {
	end := r.served("P26")
	hold(60*second, pick(r.random, []func(...*node) func(){r.kill, r.powerOff, r.pause})(pick(r.random, r.find(anySite, "relay"))))
	hold(20*second, end)
	r.recover()
	end = r.served("P29")
	published := r.published("P29", 10*second)
	hold(40*second, pick(r.random, []func(...*node) func(){r.kill, r.powerOff, r.pause})(pick(r.random, r.origins())))
	hold(10*second, end, published)
}

// badPath leaves every region a good way to get its rows.
func badPath(r *run) {
	for range 3 {
		n := pick(r.random, r.find(anySite, "origin", "relay"))
		region := r.find(r.anyRegion(r.random), "relay")
		choices := [][]*node{r.abroad(n.site), without(r.find(n.site), n), one(pick(r.random, without(r.origins(), n))), without(region, n)}
		if n.role == "origin" {
			choices = append(choices, one(pick(r.random, region)), r.siblings(region[0]))
		} else {
			choices = append(choices, r.origins(), without(r.siblings(n), n), r.hostsOf(n))
		}
		from, to := one(n), pick(r.random, slices.DeleteFunc(choices, func(nodes []*node) bool { return len(nodes) == 0 }))
		if r.random.IntN(2) == 0 {
			from, to = to, from
		}
		end := r.served(map[string]string{"origin": "P30", "relay": "P27"}[n.role])
		var heal func()
		switch r.random.IntN(5) {
		case 0:
			heal = r.cut(from, to)
		case 1:
			heal = r.cutOneWay(from, to)
		case 2:
			heal = r.loseLarge(from, to)
		case 3:
			heal = r.loseLargeOneWay(from, to)
		case 4:
			heal = r.lose(from, to, 15+r.random.IntN(30))
		}
		hold(45*second, heal, end)
		r.recover()
		time.Sleep(5 * second)
	}
}

func siblingsCut(r *run) {
	end := r.served("P27")
	pair := shuffled(r.random, r.siblings(pick(r.random, r.find(anySite, "relay"))))
	hold(70*second, r.anyCut(r.random, pair[:1], pair[1:]))
	hold(20*second, end)
	// Then again, with restarts on either side.
	heal := r.anyCut(r.random, pair[:1], pair[1:])
	r.chaos(30*second, 3, []mischief{func(r *run, random *rand.Rand) {
		n := pick(random, append(r.hostsOf(pair[0]), pair...))
		using(one(n), func() { hold(moments(random, 6), r.down(random, n)) })
	}})
	heal()
}

func storm(r *run) {
	site := r.anyRegion(r.random)
	r.backUp(r.find(site)...)
	var others []int
	for other := 1; other <= r.layout.regions; other++ {
		if other != site {
			others = append(others, other)
		}
	}
	end := r.served("P10", others...)
	hold(2*r.layout.bound+20*second, r.cut(r.find(site), r.abroad(site)))
	r.awaitReady("P10", limit, r.find(site)...)
	end()
	// Folders that still have the deleted rows come back.
	nodes := shuffled(r.random, r.find(site))[:2]
	start := r.kill(nodes...)
	for _, n := range nodes {
		r.restore(n, n.backups[0])
	}
	start()
}

// firstLink follows docs/configuration.md: "Nodes may be restarted in any order".
func firstLink(r *run) {
	r.layout.mesh = true
	for _, n := range shuffled(r.random, r.find(anySite, "origin", "relay")) {
		end := r.down(r.random, n)
		r.fault("new-file", n)
		r.configure(n)
		end()
		time.Sleep(between(r.random, 0, 3))
	}
	// Rows must now go through the new link, past hosts that knew their region as direct.
	site := r.anyRegion(r.random)
	end := r.cut(r.origins(), pick(r.random, [][]*node{r.find(site), r.find(site, "relay")[:1]}))
	r.chaos(25*second, 2, []mischief{restart("host", "relay"), badFolder("host", "relay")}, []mischief{tangle})
	end()
	r.chaos(25*second, 2, []mischief{restart("host", "relay"), badFolder("host", "relay")}, []mischief{tangle})
}

// lost says that the scenario has destroyed the origin's copies of what was published since some moment.
func (r *run) lost(since moment) {
	loss := Span{since, r.now()}
	r.update(func(record *Record) { record.Losses = append(record.Losses, loss) })
	r.onBackup.Store(true)
}

// acceptLoss goes on without a salvage, as docs/recovery.md allows.
func (r *run) acceptLoss() {
	r.overrideAndRestartWriters()
	r.reopen()
}

// reopen needs two members of each group.
func (r *run) reopen() { r.succeed("P33", "reopen") }

func (r *run) overrideAndRestartWriters() {
	r.fault("override")
	// Just after a node has started, the command says to try again in a few seconds.
	r.await("freshet override succeeds", "P33", 20*second, func() string {
		problem := r.command(limit, "override", "--accept-data-loss")
		if strings.Contains(problem, "--from NODE") {
			problem = r.command(limit, "override", "--accept-data-loss", "--from", pick(r.random, r.origins()).name)
		}
		return problem
	})
	r.stopWriters()
	end := r.now()
	r.update(func(record *Record) { record.Overrides = append(record.Overrides, end) })
	r.onBackup.Store(false)
	r.startWriters()
}

// restoreOrigin follows docs/recovery.md, "The origin is behind".
func restoreOrigin(r *run) {
	origins := r.origins()
	for range 1 + r.random.IntN(2) {
		since := r.now()
		r.backUp(origins...)
		time.Sleep(between(r.random, 2, 20))
		heal := func() {}
		if site := r.anyRegion(r.random); r.random.IntN(3) == 0 {
			heal = r.cut(r.find(site), r.abroad(site))
		}
		start := r.kill(origins...)
		r.lost(since)
		r.backUp(origins...)
		newer := map[*node]string{}
		for _, n := range origins {
			newer[n] = n.backups[len(n.backups)-1]
			r.restore(n, n.backups[len(n.backups)-2])
		}
		since = r.now()
		start()
		r.awaitWarning("P34", 30*second, "origin_behind", true)
		r.chaos(between(r.random, 1, 35), 4, []mischief{restart("host"), restart("relay"), cutSiblings})
		if r.random.IntN(3) > 0 {
			r.acceptLoss()
			heal()
			continue
		}
		// The newer folders turn up again. A region that was fed from the backup then needs an override in its turn.
		start = r.kill(origins...)
		r.lost(since)
		for _, n := range origins {
			r.restore(n, newer[n])
		}
		r.onBackup.Store(false)
		start()
		heal()
		time.Sleep(10 * second)
		if slices.ContainsFunc(r.status().GetWarnings(), func(w *freshetv1.Warning) bool { return w.Code == "origin_behind" }) {
			r.acceptLoss()
		}
	}
	r.chaos(20*second, 4, []mischief{badFolder("host", "relay")})
}

// restoreAndWipe leaves a sibling that is ahead of the origin running throughout, so the loss can always be seen.
func restoreAndWipe(r *run) {
	r.rollBackOrigin()
	for site := 1; site <= r.layout.regions; site++ {
		r.wipe(pick(r.random, r.find(site, "relay")))
		r.wipe(pick(r.random, r.find(site, "host")))
	}
	time.Sleep(40 * second)
	r.acceptLoss()
}

// restoreUnseen waits until the origin has said that it is behind each region. Only then is the sibling away.
func restoreUnseen(r *run) {
	r.rollBackOrigin()
	time.Sleep(3 * second)
	relays := shuffled(r.random, r.siblings(pick(r.random, r.find(anySite, "relay"))))
	end := pick(r.random, []func(...*node) func(){r.pause, r.kill})(relays[1:]...)
	r.wipe(relays[0])
	hold(35*second, end)
	time.Sleep(5 * second)
	r.acceptLoss()
}

// restoreHost follows docs/recovery.md, "The origin is behind", where only hosts are ahead. One host crashes at once, and the
// others when status has said so. None may go backward, and what those others had served must be brought back.
func restoreHost(r *run) {
	for _, n := range r.find(anySite, "relay") {
		if n.serves() { // They have nothing to go by, and are not what is tested here.
			r.update(func(record *Record) { record.Hosts[n.host].Amnesiac = true })
		}
	}
	restoreRelays(r)
}

// restoreRelays is restoreHost, in which the relays may not go backward either: their hosts know better.
func restoreRelays(r *run) {
	hosts := shuffled(r.random, r.find(anySite, "host"))
	since := r.now()
	r.backUp(r.origins()...)
	time.Sleep(between(r.random, 3, 10))
	relays := r.find(anySite, "relay")
	start := r.kill(slices.Concat(r.origins(), relays)...)
	r.lost(since)
	for _, n := range r.origins() {
		r.restore(n, n.backups[0])
	}
	for _, n := range relays {
		r.empty(n)
	}
	served := r.servedRows(hosts[1:]...)
	start()
	// The origin waits, since its relays are empty. The operator wrongly vouches for it, which leaves the hosts to show the loss.
	r.awaitWarning("P34", 30*second, "origin_unchecked", true)
	r.succeed("P34", "resume")
	time.Sleep(between(r.random, 0.5, 4))
	r.kill(hosts[0])()
	r.awaitWarning("P34", 30*second, "origin_behind", true)
	time.Sleep(10 * second)
	r.kill(hosts...)()
	time.Sleep(10 * second)
	r.stopWriters()
	salvage := r.salvageStopped(hosts[1:], "--partial")
	r.awaitWarning("P34", 30*second, "origin_behind", true)
	r.overrideAlone()
	r.importSalvage(salvage, "merge") // The trainers have run on the backup.
	r.reopen()
	r.mustHaveKept(served)
	r.startWriters()
}

// wipe restarts a node on an empty folder, or on its first backup.
func (r *run) wipe(n *node) {
	defer r.kill(n)()
	if r.random.IntN(2) == 0 {
		r.empty(n)
	} else {
		r.restore(n, n.backups[0])
	}
}

// rollBackOrigin backs up every node, and some seconds later restores the origin's.
func (r *run) rollBackOrigin() {
	since := r.now()
	r.backUp(r.find(anySite)...)
	time.Sleep(between(r.random, 3, 10))
	start := r.kill(r.origins()...)
	r.lost(since)
	for _, n := range r.origins() {
		r.restore(n, n.backups[0])
	}
	start()
	r.awaitWarning("P34", 30*second, "origin_behind", true)
}

// override follows docs/recovery.md, "Two members of a group are gone".
func override(r *run) {
	r.backUp(r.find(anySite)...)
	for range 1 + r.random.IntN(2) {
		origins := shuffled(r.random, r.origins())
		survivor, gone := origins[:1], origins[1:]
		since := r.now() - 2*second // The survivor may be a little behind.
		heal := r.cut(survivor, gone)
		time.Sleep(between(r.random, 0, 8))
		healRegion := func() {}
		if site := r.anyRegion(r.random); r.random.IntN(3) == 0 {
			healRegion = r.cut(r.find(site), r.abroad(site))
		}
		start := r.kill(gone...)
		heal()
		time.Sleep(between(r.random, 3, 10))
		r.lost(since)
		r.overrideAndRestartWriters()
		for _, n := range gone {
			if r.random.IntN(2) == 0 {
				r.empty(n)
			}
		}
		if r.random.IntN(2) == 0 { // They come back unable to reach the survivor, and must not go on by themselves.
			heal := r.cut(survivor, gone)
			start()
			hold(8*second, heal)
		}
		hold(between(r.random, 0, 4), start)
		r.reopen()
		r.chaos(25*second, 3, []mischief{restart("host", "relay"), badFolder("host", "relay")})
		healRegion()
		r.recover()
		r.awaitWarning("P33", limit, "member_waiting", false)
	}
}

// overrideStuck has the restarted node hold rows that the one which never stopped lacks.
func overrideStuck(r *run) {
	overrideBeside(r, func(heal func()) {
		heal()
		time.Sleep(between(r.random, 1, 8))
	})
}

// overrideBeside leaves it to wait when to end the cut between the two nodes that are up. The override follows.
func overrideBeside(r *run, wait func(heal func())) {
	for range 2 {
		nodes := shuffled(r.random, r.origins())
		laggard, gone, restarted := nodes[0], nodes[1], nodes[2]
		heal := r.cut(one(laggard), nodes[1:])
		time.Sleep(between(r.random, 4, 8))
		back := r.powerOff(gone)
		r.powerOff(restarted)()
		wait(heal)
		r.acceptLoss()
		r.awaitPublishes("P33", 30*second)
		if r.random.IntN(2) == 0 {
			r.empty(gone)
		}
		hold(between(r.random, 0, 8), back)
		r.recover()
		r.awaitWarning("P33", limit, "member_waiting", false)
	}
}

// twoDisks goes past the documents' one disk at a time. Only what the third node may have lacked is excused.
func twoDisks(r *run) {
	for range 3 {
		nodes := shuffled(r.random, r.origins())
		r.backUp(nodes[1:]...)
		time.Sleep(between(r.random, 5, 10))
		since := r.now() - second
		start := r.kill(nodes[r.random.IntN(2):]...)
		r.lost(since)
		for _, n := range nodes[1:] {
			r.spoil(n, r.random)
		}
		heal := r.cut(nodes[:1], nodes[1:])
		start()
		hold(between(r.random, 0, 6), heal)
		time.Sleep(10 * second)
		if slices.ContainsFunc(r.status().GetWarnings(), func(w *freshetv1.Warning) bool { return w.Code == "no_leader" || w.Code == "origin_behind" }) {
			r.acceptLoss()
		}
		r.recover()
		r.awaitWarning("P28", limit, "member_waiting", false)
	}
}

// replace follows docs/origin.md, "Replace a node".
func replace(r *run) {
	for i := range 2 {
		origins := shuffled(r.random, r.origins())
		dead := origins[0]
		start := r.down(r.random, dead)
		successor := r.add("origin", 0, fmt.Sprintf("origin-%d", 4+i), shard{})
		r.configure(r.find(anySite)...)
		r.start(successor)
		time.Sleep(between(r.random, 0, 5))
		r.fault("replace", dead, successor)
		if r.random.IntN(2) == 0 { // The successor fails half way.
			delay, down := between(r.random, 0, 2), between(r.random, 0, 3)
			go using(one(successor), func() { time.Sleep(delay); hold(down, r.powerOff(successor)) })
		}
		problem := r.command(limit, "replace", dead.name, "--with", successor.name)
		r.await("freshet replace succeeds", "P32", 0, func() string { return problem })
		if r.random.IntN(2) == 0 { // The dead node was not so dead.
			start()
			hold(10*second, func() { r.end(syscall.SIGKILL, dead) })
		}
		r.retire(dead)
		r.configure(r.find(anySite)...)
		time.Sleep(6 * second)
		r.awaitReady("P32", limit, r.origins()...)
		// The new member must now carry a quorum.
		end := r.powerOff(origins[1])
		r.awaitPublishes("P32", 20*second)
		end()
		r.awaitReady("P28", limit, r.origins()...)
		r.restartSite(r.random, 0, r.powerOff)
		r.recover()
	}
}

// swapRelays follows docs/relays.md: it lists and starts some relays, takes others out, and stops those once that is safe.
// If that never is, they are left running.
func (r *run) swapRelays(added, removed []*node) (done bool) {
	r.fault("change-relays", "add", added, "remove", removed)
	for _, n := range removed {
		n.busy.Lock() // It could not start again from a file that does not list it.
		defer n.busy.Unlock()
		n.listed.Store(false)
	}
	r.configure(r.find(anySite)...)
	r.start(added...)
	time.Sleep(5 * second)
	if !r.awaitReady("P37", limit, added...) || !r.awaitWarning("P37", limit, "relays_changing", false) {
		return false
	}
	r.end(syscall.SIGTERM, removed...)
	r.retire(removed...)
	return true
}

func (r *run) newRelay(site int, s shard) *node {
	r.newRelays++
	return r.add("relay", site, fmt.Sprintf("%s-%dn%d", sites[site], s.index, r.newRelays), s)
}

func changeRelays(r *run) {
	defer r.served("P37")()
	for _, old := range shuffled(r.random, r.siblings(pick(r.random, r.find(anySite, "relay")))) {
		if !r.swapRelays(one(r.newRelay(old.site, old.shard)), one(old)) {
			return
		}
	}
	time.Sleep(30 * second)
}

func changeInChaos(r *run) {
	old := shuffled(r.random, r.siblings(pick(r.random, r.find(anySite, "relay"))))
	local := func(r *run, random *rand.Rand) {
		n := pick(random, r.find(old[0].site))
		using(one(n), func() {
			end := r.down(random, n)
			if random.IntN(2) == 0 {
				r.spoil(n, random)
			}
			hold(moments(random, 6), end)
		})
	}
	cutLocal := func(r *run, random *rand.Rand) {
		nodes := shuffled(random, r.find(old[0].site, "relay"))
		hold(between(random, 2, 12), r.anyCut(random, nodes[:1], pick(random, [][]*node{nodes[1:2], nodes[1:], r.origins()})))
	}
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(func() { r.chaos(length*3/4, 5, []mischief{local}, []mischief{cutLocal, restart("origin")}) })
	time.Sleep(5 * second)
	if r.random.IntN(3) == 0 {
		r.swapRelays([]*node{r.newRelay(old[0].site, old[0].shard), r.newRelay(old[0].site, old[0].shard)}, old)
	} else {
		for _, n := range old {
			r.swapRelays(one(r.newRelay(n.site, n.shard)), one(n))
		}
	}
}

// replaceAll follows docs/relays.md, "Replace a relay". The old relays may be only cut off, with a host that they still feed.
func replaceAll(r *run) {
	old := r.siblings(pick(r.random, r.find(anySite, "relay")))
	site, hosts := old[0].site, r.hostsOf(old[0])
	r.backUp(hosts...)
	added := []*node{r.newRelay(site, old[0].shard), r.newRelay(site, old[0].shard)}
	heal := func() {}
	switch r.random.IntN(3) {
	case 0:
		r.powerOff(old...)
	case 1:
		heal = r.cut(old, without(r.find(anySite), slices.Concat(old, hosts)...))
	case 2: // In a mesh they are still fed.
		heal = r.cut(old, slices.Concat(r.origins(), added))
	}
	r.fault("change-relays", "add", added, "remove", old)
	for _, n := range old {
		n.listed.Store(false)
	}
	r.configure(without(r.find(anySite), old...)...)
	r.start(added...)
	local := func(r *run, random *rand.Rand) {
		n := pick(random, slices.Concat(hosts, added))
		using(one(n), func() {
			end := r.kill(n)
			r.spoil(n, random)
			end()
		})
	}
	r.chaos(60*second, 5, []mischief{local})
	heal()
	r.chaos(15*second, 2, []mischief{local})
	r.awaitReady("P37", limit, added...)
	r.awaitWarning("P37", limit, "relays_changing", false)
	r.end(syscall.SIGTERM, old...)
	r.retire(old...)
}

// replaceAhead replaces, in each region, the only relay that has the rows which the hosts have served.
func replaceAhead(r *run) {
	for site := 1; site <= r.layout.regions; site++ {
		pair := shuffled(r.random, r.siblings(pick(r.random, r.find(site, "relay"))))
		ahead, behind, hosts := pair[0], pair[1:], r.hostsOf(pair[0])
		r.backUp(hosts...)
		heal := r.cut(behind, pick(r.random, [][]*node{one(ahead), without(r.find(anySite), behind...)}))
		time.Sleep(between(r.random, 3, 10))
		if r.random.IntN(2) == 0 {
			r.powerOff(ahead)
		} else { // It goes on, and does not know that it was replaced.
			defer r.cut(one(ahead), without(r.find(anySite), append(hosts, ahead)...))()
		}
		ahead.listed.Store(false)
		young := r.newRelay(site, ahead.shard)
		r.fault("change-relays", "add", young, "remove", ahead)
		r.configure(without(r.find(anySite), ahead)...)
		r.start(young)
		time.Sleep(moments(r.random, 3))
		heal()
		for range 4 {
			for _, n := range hosts {
				end := r.kill(n)
				r.spoil(n, r.random)
				end()
			}
			time.Sleep(between(r.random, 1, 8))
		}
		r.awaitReady("P37", limit, append(hosts, young)...)
		r.awaitWarning("P37", limit, "relays_changing", false)
		r.end(syscall.SIGTERM, ahead)
		r.retire(ahead)
	}
}

// callOff follows docs/relays.md: "To call the change off, put the files back."
func callOff(r *run) {
	old := pick(r.random, r.find(anySite, "relay"))
	young := r.newRelay(old.site, old.shard)
	var faults sync.WaitGroup
	faults.Go(func() {
		r.chaos(length*3/4, 3, []mischief{badFolder("host"), restart("host")}, []mischief{cutSiblings, restart("origin")})
	})
	for i, until := 0, time.Now().Add(length*3/4); time.Now().Before(until); i++ {
		old.listed.Store(i%2 == 1)
		young.listed.Store(i%2 == 0)
		r.fault("change-relays", "list", old, old.listed.Load(), young, young.listed.Load())
		for _, n := range shuffled(r.random, r.find(anySite, "origin", "relay")) {
			r.configure(n)
			time.Sleep(between(r.random, 0, 0.5))
		}
		if young.listed.Load() {
			r.start(young)
		}
		time.Sleep(moments(r.random, 15))
	}
	faults.Wait()
	r.swapRelays(nil, slices.DeleteFunc([]*node{old, young}, func(n *node) bool { return n.listed.Load() }))
}

// reshard follows docs/relays.md, "Change the number of shards".
func reshard(r *run) {
	defer r.served("P37")()
	site, count := r.anyRegion(r.random), 2+r.random.IntN(2)
	oldRelays, oldHosts := r.find(site, "relay"), r.find(site, "host")
	var relays, hosts []*node
	for index := range count {
		relays = append(relays, r.newRelay(site, shard{index, count}), r.newRelay(site, shard{index, count}))
	}
	if !r.swapRelays(relays, nil) {
		return
	}
	for index := range count {
		hosts = append(hosts, r.add("host", site, fmt.Sprintf("%s-%dof%d", sites[site], index, count), shard{index, count}))
	}
	r.start(hosts...)
	r.awaitReady("P37", limit, hosts...)
	r.end(syscall.SIGTERM, oldHosts...)
	r.retire(oldHosts...)
	r.swapRelays(nil, oldRelays)
	time.Sleep(40 * second)
}
