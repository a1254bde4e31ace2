package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/seating"
)

const (
	movePollEvery = 100 * time.Millisecond
	// Progress is told of a wait once it has lasted for notableWait. A move has a dozen that are shorter.
	notableWait = 2 * time.Second
	// moveRefusalTimeout is how long nodes are given to start, and to read a file that has just changed.
	moveRefusalTimeout = 15 * time.Second
)

// RebalanceOptions says which origin nodes are to hold groups. The zero value means all that are listed.
type RebalanceOptions struct {
	// Drain names nodes that are to hold none. Their groups go to the nodes that hold some already, and
	// to those named by With. So a node that was drained earlier, and is still listed, stays empty.
	Drain, With []string
	// Progress, if set, is called when a group has arrived, and when one has spent a few seconds on some step.
	Progress func(MoveProgress)
}

// MoveProgress is news of one group.
type MoveProgress struct {
	Group int
	// Members are the nodes that have its seats. Waiting says what it waits for, and is empty once it has arrived.
	Members []string
	Waiting string
	// Moved counts the seats of all groups that have moved so far, out of Total.
	Moved, Total int
}

// NodeLoad is how many groups an origin node holds, and how many of those it leads.
type NodeLoad struct {
	Node         string
	Holds, Leads int
}

// Rebalance spreads the groups' members and leaders evenly over the origin nodes, while they work. It returns what each node
// then has. If it is stopped, the copies that have begun are finished and no others begin. Calling it again does the rest.
func Rebalance(ctx context.Context, origins []string, how RebalanceOptions, options ...grpc.DialOption) ([]NodeLoad, error) {
	r := &rebalancer{RebalanceOptions: how, origins: origins, dialOptions: options}
	for lastAccepted := time.Now(); ; {
		step := r.advance
		if r.targets == nil {
			step = r.plan
		}
		waiting, err := step(ctx)
		switch {
		case err == nil && waiting == "":
			return r.loads(), nil
		case err == nil:
			lastAccepted = time.Now()
		case time.Since(lastAccepted) > moveRefusalTimeout:
			return nil, err
		default:
			waiting = err.Error()
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %s. Run the same command again to go on", ctx.Err(), cmp.Or(r.lastWaiting, waiting))
		case <-time.After(movePollEvery):
			r.lastWaiting = waiting
		}
	}
}

// rebalancer is one run of Rebalance.
type rebalancer struct {
	RebalanceOptions
	origins     []string
	dialOptions []grpc.DialOption
	cluster     *freshetv1.DescribeResponse
	// positions has where each group was when its leader last answered, and waiting what it waits for now.
	positions []seating.Position
	waiting   []string
	// targets is nil until there is a plan, and total is the number of copies in that.
	targets []seating.Seats
	total   int
	// steps has what each group was last seen to be doing.
	steps []moveStep
	// lastWaiting is from the last step that the context did not cut short.
	lastWaiting string
}

// moveStep is a MoveProgress.Waiting, and whether Progress has yet to be told of it.
type moveStep struct {
	waiting string
	since   time.Time
	untold  bool
}

// plan chooses the targets, once every group has a leader and every node that is to hold some answers.
func (r *rebalancer) plan(ctx context.Context) (waiting string, err error) {
	r.cluster, err = describeOrigin(ctx, r.origins, r.dialOptions, describeNodes)
	if err != nil {
		return "", err
	}
	r.positions = make([]seating.Position, r.cluster.Groups)
	up, err := r.call(ctx, &freshetv1.MoveRequest{})
	if err != nil {
		return "", err
	}
	if group := slices.Index(r.waiting, noLeader); group >= 0 {
		return "", fmt.Errorf("group %d has no leader, so nothing was moved: see `freshet status`", group)
	}
	nodes, err := r.chooseNodes(up)
	if err != nil {
		return "", err
	}
	current := make([]seating.Seats, len(r.positions))
	for group, p := range r.positions {
		current[group] = p.Seats
		if slices.Contains(nodes, p.Incoming) {
			current[group] = p.Outcome()
		}
	}
	r.targets = seating.Spread(current, nodes)
	r.total = r.copiesLeft()
	r.steps = make([]moveStep, len(r.targets))
	return "no group has moved yet", nil
}

// chooseNodes returns the nodes that are to hold groups.
func (r *rebalancer) chooseNodes(up []string) ([]string, error) {
	var nodes []string
	for _, node := range r.cluster.Origins {
		nodes = append(nodes, node.Name)
	}
	for _, name := range slices.Concat(r.Drain, r.With) {
		if !slices.Contains(nodes, name) {
			return nil, fmt.Errorf("%q is not in the origin's own origin.nodes, which has %s", name, strings.Join(nodes, ", "))
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node string) bool {
		inUse := slices.ContainsFunc(r.positions, func(p seating.Position) bool { return p.Seats.Has(node) || p.Incoming == node })
		staysEmpty := len(r.Drain) > 0 && !inUse && !slices.Contains(r.With, node)
		return staysEmpty || slices.Contains(r.Drain, node)
	})
	if len(nodes) < seating.Size {
		return nil, fmt.Errorf("a group needs %d nodes, and only %d would be left: add a node to origin.nodes, start it, and name it with --with", seating.Size, len(nodes))
	}
	for _, node := range nodes {
		if !slices.Contains(up, node) {
			return nil, fmt.Errorf("%s does not answer, so nothing was moved: start it, or drain it too", node)
		}
	}
	return nodes, nil
}

// advance has each group take its next step. It returns what some group waits for, or "" if all have arrived.
func (r *rebalancer) advance(ctx context.Context) (waiting string, err error) {
	request := &freshetv1.MoveRequest{}
	for group, mayCopy := range seating.MayCopy(r.positions, r.targets) {
		request.Targets = append(request.Targets, &freshetv1.GroupTarget{Group: uint32(group), Members: r.targets[group][:], MayCopy: mayCopy})
	}
	if _, err := r.call(ctx, request); err != nil {
		return "", err
	}
	var queued string
	for group, p := range r.positions {
		target, why := r.targets[group], r.waiting[group]
		if why != "" {
			waiting = fmt.Sprintf("group %d: %s", group, why)
		} else if p.Seats[0] != target[0] || seating.Copies(p.Seats, target) > 0 {
			queued = fmt.Sprintf("group %d has yet to move", group)
			continue
		}
		r.report(group, why)
	}
	return cmp.Or(waiting, queued), nil
}

func (r *rebalancer) report(group int, waiting string) {
	step := &r.steps[group]
	if waiting != step.waiting {
		*step = moveStep{waiting: waiting, since: time.Now(), untold: true}
	}
	notable := waiting == "" || time.Since(step.since) >= notableWait
	if step.untold && notable && r.Progress != nil {
		step.untold = false
		members := r.positions[group].Seats
		r.Progress(MoveProgress{Group: group, Members: members[:], Waiting: waiting, Moved: max(r.total-r.copiesLeft(), 0), Total: r.total})
	}
}

const noLeader = "it is between leaders"

// call sends a request to every node, notes where the groups are, and returns the nodes that answered.
func (r *rebalancer) call(ctx context.Context, request *freshetv1.MoveRequest) (up []string, err error) {
	answers, err := askOrigins(ctx, r.cluster, r.dialOptions, func(ctx context.Context, node *grpc.ClientConn) (*freshetv1.MoveResponse, error) {
		return freshetv1.NewMembershipServiceClient(node).Move(ctx, request)
	})
	r.waiting = slices.Repeat([]string{noLeader}, len(r.positions))
	for i, answer := range answers {
		if answer != nil {
			up = append(up, r.cluster.Origins[i].Name)
		}
		for _, g := range answer.GetGroups() {
			if g.Group < r.cluster.Groups && len(g.Members) == seating.Size {
				r.positions[g.Group] = seating.Position{Seats: seating.Seats(g.Members), Incoming: g.Incoming, Outgoing: g.Outgoing}
				r.waiting[g.Group] = g.Waiting
			}
		}
	}
	for i, answer := range answers {
		for _, group := range answer.GetHeld() {
			node := r.cluster.Origins[i].Name
			if group < r.cluster.Groups && r.waiting[group] == "" && !r.positions[group].Seats.Has(node) {
				r.waiting[group] = node + " has yet to give up its copy"
			}
		}
	}
	return up, err
}

func (r *rebalancer) copiesLeft() (count int) {
	for group, p := range r.positions {
		count += seating.Copies(p.Seats, r.targets[group])
	}
	return count
}

func (r *rebalancer) loads() (all []NodeLoad) {
	for _, node := range r.cluster.Origins {
		load := NodeLoad{Node: node.Name}
		for _, p := range r.positions {
			if p.Seats.Has(node.Name) {
				load.Holds++
			}
			if p.Seats[0] == node.Name {
				load.Leads++
			}
		}
		all = append(all, load)
	}
	return all
}
