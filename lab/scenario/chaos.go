package scenario

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Chaos works in real time, because the timeouts that it provokes do.
const (
	longestFault = 15 * time.Second
	oldestDisk   = 30 * time.Second
	// diskRest separates faults that destroy origin disks. The stage also waits
	// for the earlier victim to recover, since losing two disks of three loses data.
	diskRest = 30 * time.Second
)

// chaos draws faults. No node or link is under two faults at once.
type chaos struct {
	Setting
	random    *rand.Rand
	busyUntil map[string]time.Duration
	disksRest time.Duration // no origin disk is destroyed before this
}

// drawChaos fills the measured time with faults, but for a quiet last fifth.
// It goes through all the kinds, in a new order each time, so that none is left out.
func (s *Scenario) drawChaos() []Fault {
	gap, end := s.Chaos.Real(s.Setting), s.Measure.Real(s.Setting)*4/5
	if gap == 0 {
		return nil
	}
	c := chaos{Setting: s.Setting, random: rand.New(rand.NewPCG(s.Seed, 0)), busyUntil: map[string]time.Duration{}}
	var faults []Fault
	var deck []Kind
	for now := c.upTo(gap); now < end; now += c.upTo(2 * gap) {
		if len(deck) == 0 {
			deck = slices.Concat(nodeKinds, linkKinds)
			c.random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		if fault, drawn := c.draw(deck[0], now, min(time.Second+c.upTo(longestFault), end-now)); drawn {
			faults, deck = append(faults, fault), deck[1:]
		}
	}
	return append(faults, c.drawGrowth(end)...)
}

// drawGrowth adds origin nodes in the first quarter of the faults' time, and drains them in the third.
// The faults strike only the first nodes, which then send copies, receive them, leave groups and stay in them.
func (c *chaos) drawGrowth(end time.Duration) []Fault {
	add := Fault{At: Span{c.upTo(end / 4), true}, Do: AddOrigins, Count: 1 + c.random.IntN(2), Drawn: true}
	drain := Fault{At: Span{end/2 + c.upTo(end/4), true}, Do: Drain, Drawn: true}
	for i := range add.Count {
		drain.Nodes = append(drain.Nodes, originNode(c.Origins+i+1).Name)
	}
	return []Fault{add, drain}
}

func (c *chaos) upTo(limit time.Duration) time.Duration {
	return time.Duration(c.random.Float64() * float64(limit)).Round(time.Millisecond)
}

func (c *chaos) draw(kind Kind, now, length time.Duration) (Fault, bool) {
	fault := Fault{At: Span{now, true}, Do: kind, For: Span{length, true}, Drawn: true}
	switch kind {
	case OldDisk:
		fault.Age = Span{time.Millisecond + c.upTo(min(oldestDisk, c.WarmUp.Real(c.Setting)+now)/2), true}
	case Clock:
		fault.By = time.Duration(1+c.random.IntN(12)) * time.Hour * time.Duration(1-2*c.random.IntN(2))
	case Slow:
		fault.By, fault.Chance = 10*time.Millisecond+c.upTo(time.Second), 0.2
	case Loss:
		fault.Chance = 0.02 + 0.18*c.random.Float64()
	case Budget:
		fault.Scale = 0.25 + 1.75*c.random.Float64()
	}
	if slices.Contains(linkKinds, kind) {
		fault.Links = c.drawLinks()
	} else {
		fault.Nodes = c.drawNode(kind, now, length)
	}
	names := slices.Concat(fault.Nodes, fault.Links)
	since := now - fault.Age.Length // an old disk's node is paused then, to copy it
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return c.busyUntil[name] > max(since, 0) }) {
		return fault, false
	}
	for _, name := range names {
		c.busyUntil[name] = now + length + time.Second
	}
	return fault, true
}

// drawLinks returns one direction of a link, or both.
func (c *chaos) drawLinks() Patterns {
	links := c.Links()
	link := links[c.random.IntN(len(links))]
	return Patterns{link.String(), link.Reverse().String()}[:1+c.random.IntN(2)]
}

// drawNode gives each role the same chance, however many nodes it has.
func (c *chaos) drawNode(kind Kind, now, length time.Duration) Patterns {
	role := []Role{Origin, Relay, Host}[c.random.IntN(3)]
	if role == Origin && kind.Destroys() {
		if now < c.disksRest {
			return nil
		}
		c.disksRest = now + length + diskRest
	}
	nodes := slices.DeleteFunc(c.Nodes(), func(node Node) bool { return node.Role != role })
	return Patterns{nodes[c.random.IntN(len(nodes))].Name}
}
