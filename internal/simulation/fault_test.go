package simulation

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func (w *world) maybeFault() {
	if !w.chance(w.faultChance) {
		return
	}
	n, region := pick(w.random, w.nodes...), pick(w.random, w.regions...)
	switch w.random.IntN(12) {
	case 0, 1, 2:
		w.crash(n)
	case 3:
		for _, each := range w.nodes {
			if each.Site == region && w.chance(0.7) {
				w.crash(each)
			}
		}
	case 4:
		w.pause(n)
	case 5:
		w.cut(home, region)
	case 6:
		for _, site := range append([]string{home}, w.regions...) {
			if site != region {
				w.cut(site, region)
			}
		}
	case 7, 8:
		w.cutConnection()
	case 9:
		w.slowConnection()
	case 10:
		w.depose()
	case 11:
		w.wallClock = w.wallClock.Add(w.between(-5*time.Hour, 5*time.Hour))
	}
}

// outage is mostly brief, and sometimes long enough for tombstones to be dropped meanwhile.
func (w *world) outage() time.Duration {
	return w.between(0, pick(w.random, 5*step, time.Second, bound, 4*bound))
}

func (w *world) crash(n *node) {
	if n.running() && n.Role != replica.Origin {
		w.serveAll(n)
	}
	w.stop(n)
	damage := pick(w.random, "its", "its", "an empty", "an old", "a damaged")
	switch {
	case w.mustKeepDisk(n):
		damage = "its"
	case damage == "an empty":
		n.disk = disk.NewMemory()
	case damage == "an old" && len(n.images) > 0:
		n.disk = pick(w.random, n.images...).Clone()
	case damage == "a damaged":
		n.disk.FlipBit(fileOf(partition.ID(w.random.IntN(partitions))), w.random.Uint64())
	}
	w.logf("%s crashes, and will have %s disk", n.Name, damage)
	w.after(w.outage(), func() { w.start(n) })
}

func (w *world) pause(n *node) {
	w.logf("%s pauses", n.Name)
	n.paused = true
	w.after(w.outage(), func() {
		if n.paused = false; n.running() && n.Role != replica.Origin {
			w.serveAll(n) // before its first tick
		}
	})
}

// cut stops bytes between two sites or nodes, one way or both.
func (w *world) cut(a, b string) {
	ways := pick(w.random, [][2]string{{a, b}}, [][2]string{{b, a}}, [][2]string{{a, b}, {b, a}})
	length := w.outage()
	w.logf("cut %v for %v", ways, length)
	for _, way := range ways {
		w.cutFor(way, length)
	}
}

func (w *world) cutFor(way [2]string, length time.Duration) {
	w.cuts[way]++
	w.after(length, func() {
		if w.cuts[way]--; w.cuts[way] == 0 {
			delete(w.cuts, way)
		}
	})
}

func (w *world) cutConnection() {
	if len(w.connections) == 0 {
		return
	}
	c := pick(w.random, w.connections...)
	if w.chance(0.5) {
		w.hangUp(c, w.random.IntN(2), w.chance(0.5))
		return
	}
	w.cut(c.ends[0].node.Name, c.ends[1].node.Name)
}

// slowConnection makes one path late, so that two relays deliver out of order.
func (w *world) slowConnection() {
	if len(w.connections) == 0 {
		return
	}
	c := pick(w.random, w.connections...)
	usual := c.delay
	c.delay = w.between(0, silence)
	w.after(w.outage(), func() { c.delay = min(c.delay, usual) })
}

func (w *world) depose() {
	if old := w.leader; old != nil {
		w.logf("%s is isolated", old.Name)
		old.isolated = true
		w.after(w.outage(), func() { old.isolated = false })
	}
}

// heal ends every fault at once.
func (w *world) heal() {
	undo := w.undo
	w.undo = nil
	for _, e := range undo {
		e.do()
	}
	w.logf("all is healed")
}
