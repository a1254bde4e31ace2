package stage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/scenario"
)

const (
	// longestLife is how long a node in a crash loop may live: long enough to get going.
	longestLife = 3 * time.Second
	// freezing is how long a paused process may take to stop.
	freezing = 100 * time.Millisecond
	// largestPacket is the most bytes that pass drop-large.
	largestPacket = 1400
	// slowDiskWrites is how many writes a slow disk does in a real second, unless the fault says otherwise. An fsync takes about three.
	slowDiskWrites = 5
)

// mayOverlap lists the faults that need not wait until another fault on their node has ended.
var mayOverlap = []scenario.Kind{scenario.Isolate, scenario.Unplug, scenario.Slow, scenario.Clock, scenario.DropLarge, scenario.LossyCard}

// attack is one fault on some nodes.
type attack struct {
	*director
	scenario.Fault
	nodes  []*cluster.Node
	random *rand.Rand
	copies map[*cluster.Node]string // where old disks are kept
}

func (a *attack) run(ctx context.Context) error {
	if !slices.Contains(mayOverlap, a.Do) {
		for _, node := range a.nodes {
			defer a.takeTurn(node.Name)()
		}
	}
	defer a.begin(a.Fault, a.nodes)()
	length := a.For.Real(a.Setting)
	switch a.Do {
	case scenario.CrashLoop:
		return a.crashLoop(ctx, length)
	case scenario.Replace:
		return a.replace(ctx, length)
	case scenario.Roll:
		return a.roll(ctx)
	case scenario.PowerLoss:
		return a.losePower(ctx, length)
	}
	if a.Do.Kills() {
		for _, node := range a.nodes {
			node.Kill() // all at once, before the slower work on their disks
		}
	}
	return sustain(ctx, length, a.nodes, a.harm)
}

func (a *attack) harm(node *cluster.Node) (network.Undo, error) {
	if a.Do.Destroys() || a.Do == scenario.FullDisk {
		a.harmedFolders.Store(node.Name, true)
	}
	switch a.Do {
	case scenario.Isolate, scenario.Unplug:
		return a.network.Isolate(node.Machine, a.others(node))
	case scenario.Slow:
		return a.network.ImpairLocal(node.Machine, network.Impairment{Delay: a.By, Duplicate: a.Chance})
	case scenario.Stutter:
		return stutter(node, a.Scale), nil
	case scenario.SlowCPU:
		return a.slowCPU(node)
	case scenario.DropLarge:
		return a.impairPaths(node, a.machines(a.From), a.machines(a.To), network.Impairment{Largest: largestPacket})
	case scenario.LossyCard:
		everyone := append(a.machines(scenario.Patterns{"*"}), a.clients[node.Site], a.cluster.Operator)
		return a.impairPaths(node, everyone, everyone, network.Impairment{Loss: a.Chance})
	case scenario.SlowCard:
		return a.network.SlowCard(node.Machine, a.Scale*a.Setting.Budget())
	case scenario.SlowDisk:
		return node.Folder.Throttle(int64(a.Scale*a.Setting.Budget()/8), cmp.Or(a.Fault.Writes, slowDiskWrites))
	case scenario.Clock:
		return func() error { return node.Clock.Set(0) }, node.Clock.Set(a.By)
	case scenario.FullDisk:
		return a.fillDisk(node)
	case scenario.Pause:
		err := node.Pause()
		return a.absent(node, node.Resume), err
	case scenario.Stop:
		return a.stop(node), nil
	}
	return a.absent(node, node.Start), a.damageDisk(node)
}

// fillDisk leaves a node no room. A plain host writes only when it is stopped, so unless the fault was drawn it is
// stopped while there is still none, and started on whatever it left.
func (a *attack) fillDisk(node *cluster.Node) (network.Undo, error) {
	makeRoom, err := node.Folder.Fill()
	if err != nil || node.Role != scenario.Host || a.Drawn {
		return makeRoom, err
	}
	return func() error { return errors.Join(node.Stop(), makeRoom(), node.Start()) }, nil
}

// absent records that a node is out of action until it is brought back.
func (a *attack) absent(node *cluster.Node, bringBack func() error) network.Undo {
	from := time.Now().Add(freezing)
	return func() error {
		if node.Role == scenario.Origin {
			a.mutex.Lock()
			a.absences = append(a.absences, absence{node: node.Name, from: from, to: time.Now()})
			a.mutex.Unlock()
		}
		return bringBack()
	}
}

func (a *attack) others(node *cluster.Node) []*network.Machine {
	var machines []*network.Machine
	// Or the operator might ask an origin node that is cut from its peers, and take its narrow view for the cluster's.
	if len(a.From) == 0 || slices.ContainsFunc(a.cluster.Nodes, func(n *cluster.Node) bool { return n.Role == scenario.Origin && a.From.MatchNode(n.Node) }) {
		machines = append(machines, a.cluster.Operator)
	}
	for _, other := range a.cluster.Nodes {
		if other != node && (len(a.From) == 0 || a.From.MatchNode(other.Node)) {
			machines = append(machines, other.Machine)
		}
	}
	if a.Do == scenario.Unplug {
		machines = append(machines, a.clients[node.Site])
	}
	return machines
}

func (a *attack) machines(patterns scenario.Patterns) []*network.Machine {
	var machines []*network.Machine
	for _, node := range a.cluster.Nodes {
		if patterns.MatchNode(node.Node) {
			machines = append(machines, node.Machine)
		}
	}
	if slices.Contains(patterns, scenario.Trainer) {
		machines = append(machines, a.clients[scenario.TrainingSite])
	}
	return machines
}

// impairPaths impairs what some machines send to a node, and what it sends to some others.
func (a *attack) impairPaths(node *cluster.Node, from, to []*network.Machine, impairment network.Impairment) (network.Undo, error) {
	own := []*network.Machine{node.Machine}
	undoIn, err := a.network.ImpairPaths(from, own, impairment)
	if err != nil {
		return nil, err
	}
	undoOut, err := a.network.ImpairPaths(own, to, impairment)
	if err != nil {
		return nil, errors.Join(err, undoIn())
	}
	return func() error { return errors.Join(undoIn(), undoOut()) }, nil
}

// stutter lets a node run for only a part of each real second, until it is undone.
func stutter(node *cluster.Node, part float64) network.Undo {
	running := time.Duration(part * float64(time.Second))
	ctx, stop := context.WithCancel(context.Background())
	var stuttering errgroup.Group
	stuttering.Go(func() error {
		for sleep(ctx, running) {
			err := node.Pause()
			sleep(ctx, time.Second-running)
			if err := errors.Join(err, node.Resume()); err != nil {
				return err
			}
		}
		return nil
	})
	return func() error {
		stop()
		return stuttering.Wait()
	}
}

// losePower takes all the nodes down in the same moment. They are frozen and disconnected before they are
// killed, so that none sees another die or its own disk fail, and no peer is told that a connection has closed.
func (a *attack) losePower(ctx context.Context, length time.Duration) error {
	for _, node := range a.nodes {
		if err := node.Pause(); err != nil {
			return err
		}
	}
	var nodes errgroup.Group
	for _, node := range a.nodes {
		nodes.Go(func() error {
			restart := a.absent(node, node.Start)
			reconnect, err := a.network.Disconnect(node.Machine)
			if err != nil {
				return err
			}
			if err := node.Folder.CutPower(); err != nil {
				return err
			}
			node.Kill()
			sleep(ctx, length)
			if err := errors.Join(node.Folder.RestorePower(), reconnect()); err != nil {
				return err
			}
			return restart()
		})
	}
	return nodes.Wait()
}

func (a *attack) damageDisk(node *cluster.Node) (err error) {
	var story string
	switch a.Do {
	case scenario.EmptyDisk:
		return node.Folder.Empty()
	case scenario.OldDisk:
		return node.Folder.Restore(a.copies[node])
	case scenario.FlipBits:
		story, err = node.Folder.FlipBits(a.random)
	case scenario.Truncate:
		story, err = node.Folder.Truncate(a.random)
	default:
		return nil
	}
	a.say("%9s  %s: %s", "", node.Name, story)
	return err
}

// copyDisks takes the copies that an old-disk fault brings back later.
func (a *attack) copyDisks() (err error) {
	a.copies = map[*cluster.Node]string{}
	for _, node := range a.nodes {
		a.copies[node] = filepath.Join(a.scratch, fmt.Sprintf("%s.%x", node.Name, a.random.Uint64()))
		release := a.takeTurn(node.Name)
		err = errors.Join(err, node.Pause())
		time.Sleep(freezing)
		err = errors.Join(err, node.Folder.CopyTo(a.copies[node]), node.Resume())
		release()
	}
	return err
}

func (a *attack) crashLoop(ctx context.Context, length time.Duration) error {
	for end := time.Now().Add(length); time.Now().Before(end); {
		for _, node := range a.nodes {
			node.Kill()
			if err := node.Start(); err != nil {
				return err
			}
		}
		if life := time.Duration(a.random.Int64N(int64(longestLife))); !sleep(ctx, min(life, time.Until(end))) {
			break
		}
	}
	return nil
}

func (a *attack) replace(ctx context.Context, unnoticed time.Duration) error {
	ctx, cancel := context.WithDeadline(ctx, a.start.Add(a.Real(a.Length())))
	defer cancel()
	for _, node := range a.nodes {
		node.Kill()
		sleep(ctx, unnoticed)
		if err := a.cluster.Replace(ctx, node); err != nil {
			return err
		}
	}
	return nil
}

func (a *attack) roll(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, a.start.Add(a.Real(a.Length())))
	defer cancel()
	bySite := map[string][]*cluster.Node{}
	for _, node := range a.nodes {
		bySite[node.Site] = append(bySite[node.Site], node)
	}
	var sites errgroup.Group
	for site, nodes := range bySite {
		sites.Go(func() error {
			for _, node := range nodes {
				if err := a.stop(node)(); err != nil {
					return err
				}
				if err := node.AwaitReady(ctx, a.clients[site]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return sites.Wait()
}

func (a *attack) stop(node *cluster.Node) network.Undo {
	if err := node.Stop(); err != nil {
		a.violate(crashed, "%s hung: %v", node.Name, err)
	}
	return a.absent(node, node.Start)
}
