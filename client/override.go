package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/network/reach"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// overrideSettles is how long Override goes on after the last group that it changed or waited for. Just
// after a restore, groups find out that they are behind one by one, so a single round would miss some.
const overrideSettles = 3 * time.Second

// Override has the given groups, or all, go on with the origin nodes that are up, if they are without a leader or behind a region.
// Acknowledged rows that only other nodes hold are missing until they are salvaged. A group of which a region may hold
// such rows stays closed until [Origin.Reopen]. If members' logs differ, Override fails: use [OverrideFrom].
//
// It asks every node first, and has one node act for each group. It waits, until ctx ends, while a node that
// is running cannot answer yet. It returns what was done, by group, even with an error. Calling it again is safe.
func Override(ctx context.Context, origins []string, groups []int, options ...grpc.DialOption) (map[int][]string, error) {
	return OverrideFrom(ctx, origins, groups, nil, options...)
}

// OverrideFrom is [Override] with a choice. A group whose members' logs differ goes on with the history
// of the first origin node in from that is a member. The others set their rows aside.
func OverrideFrom(ctx context.Context, origins []string, groups []int, from []string, options ...grpc.DialOption) (map[int][]string, error) {
	cluster, err := describeOrigin(ctx, origins, options, describeNodes)
	if err != nil {
		return nil, err
	}
	for _, name := range from {
		if !slices.ContainsFunc(cluster.Origins, func(node *freshetv1.Node) bool { return node.Name == name }) {
			return nil, fmt.Errorf("from: there is no origin node %q: give a name from origin.nodes", name)
		}
	}
	o := &overrider{cluster: cluster, from: from, options: options, outcomes: map[int][]string{}}
	for group := range cluster.Groups {
		if len(groups) == 0 || slices.Contains(groups, int(group)) {
			o.groups = append(o.groups, group)
		}
	}
	lastWait := errors.New("the origin nodes were slow to answer")
	for lastChange := time.Now(); ; {
		began := time.Now()
		waits, err := o.round(ctx)
		switch {
		case ctx.Err() != nil:
			return o.outcomes, fmt.Errorf("the override is not finished, so run it again: %w", lastWait)
		case err != nil:
			return o.outcomes, err
		case len(waits) > 0:
			lastChange, lastWait = time.Now(), errors.New(strings.Join(waits, "\n"))
		case began.Sub(lastChange) > overrideSettles:
			return o.outcomes, o.checkAllLed()
		}
		select {
		case <-ctx.Done():
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// overrider is one call of Override.
type overrider struct {
	cluster *freshetv1.DescribeResponse
	options []grpc.DialOption
	groups  []uint32
	from    []string
	// reached names the nodes that answered in the last round.
	reached []string
	// leaderless lists the groups that had no leader in the last round.
	leaderless []uint32
	outcomes   map[int][]string
}

// checkAllLed refuses to call an override finished that could do nothing for some group.
func (o *overrider) checkAllLed() error {
	lost := slices.DeleteFunc(o.leaderless, func(group uint32) bool { return o.outcomes[int(group)] != nil })
	if len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("the groups %v have no leader, and no member left to go on from: start the nodes of all their members, on backups if their disks are gone, "+
		"and run this again. With no backup, load a new cluster by `freshet salvage`, and keep every folder", lost)
}

// round asks every node, and has the chosen ones act. It returns why some groups are not done with, if any is not.
func (o *overrider) round(ctx context.Context) (waits []string, err error) {
	var mute []string
	var probing sync.WaitGroup
	probing.Go(func() { mute = o.listening(ctx) })
	replies, err := askOrigins(ctx, o.cluster, o.options, o.ask)
	probing.Wait()
	if err != nil {
		return nil, err
	}
	var reached, refusals []string
	answers := make([]*freshetv1.PlanOverrideResponse, len(replies))
	for i, reply := range replies {
		if reply == nil {
			continue
		}
		name := o.cluster.Origins[i].Name
		mute = slices.DeleteFunc(mute, func(node string) bool { return node == name })
		if answers[i] = reply.plans; reply.plans != nil {
			reached = append(reached, name)
		} else {
			refusals = append(refusals, reply.refusal)
		}
	}
	if len(reached) == 0 && len(mute) == 0 {
		return nil, errors.New(strings.Join(append([]string{"no origin node can take an override"}, refusals...), "\n"))
	}
	if !slices.Equal(reached, o.reached) {
		o.reached = reached
		return []string{fmt.Sprintf("the origin nodes that answer keep changing, and are now %v", reached)}, nil
	}

	for _, name := range o.from {
		if !slices.Contains(reached, name) {
			return []string{name + " was chosen, but does not answer: start it"}, nil
		}
	}
	decisions, err := decideAll(o.cluster.Origins, answers, o.groups, mute)
	if err != nil {
		return nil, err
	}
	acting, accepting := make([][]uint32, len(answers)), make([][]uint32, len(answers))
	o.leaderless = nil
	for i, d := range decisions {
		if d.leader < 0 {
			o.leaderless = append(o.leaderless, o.groups[i])
		}
		switch group := o.groups[i]; {
		case d.waiting != "":
			waits = append(waits, fmt.Sprintf("group %d: %s", group, d.waiting))
		case d.actor >= 0:
			acting[d.actor] = append(acting[d.actor], group)
			waits = append(waits, fmt.Sprintf("group %d: %s has yet to act", group, o.cluster.Origins[d.actor].Name))
		case d.leader >= 0 && o.outcomes[int(group)] == nil:
			accepting[d.leader] = append(accepting[d.leader], group)
		}
	}
	for i, node := range o.cluster.Origins {
		before := len(o.outcomes)
		switch err := o.act(ctx, node, acting[i], accepting[i]); {
		case leader.Transient(err):
			waits = append(waits, node.Name+": "+status.Convert(err).Message())
		case err != nil:
			return nil, fmt.Errorf("%s: %s", node.Name, status.Convert(err).Message())
		case len(o.outcomes) > before:
			waits = append(waits, node.Name+" has yet to log it")
		}
	}
	return waits, nil
}

// reply is what a node that is up says: its plans, or why it has no part in the cluster, as on a folder without its id.
type reply struct {
	plans   *freshetv1.PlanOverrideResponse
	refusal string
}

func (o *overrider) ask(ctx context.Context, node *grpc.ClientConn) (*reply, error) {
	plans, err := freshetv1.NewMembershipServiceClient(node).PlanOverride(ctx, &freshetv1.PlanOverrideRequest{Groups: o.groups, Reached: o.reached, From: o.from})
	switch status.Code(err) {
	case codes.OK:
		return &reply{plans: plans}, nil
	case codes.Unavailable:
		if description, _ := describeNodes(ctx, node); description.GetClusterIdDoubt() != "" {
			return &reply{refusal: status.Convert(err).Message()}, nil
		}
	}
	return nil, err
}

// decision is what to do about one group. Nodes are given by their places in the cluster's list, or as -1.
type decision struct {
	waiting       string
	leader, actor int
	// needsChoice says that the wait is for the operator.
	needsChoice bool
}

// decideAll fails if any group needs the operator's choice. A node's folder holds all its groups, so that choice bears on the others too.
func decideAll(nodes []*freshetv1.Node, answers []*freshetv1.PlanOverrideResponse, groups []uint32, mute []string) (decisions []decision, _ error) {
	var findings []string
	for _, group := range groups {
		d := decide(nodes, answers, group, mute)
		if d.needsChoice {
			findings = append(findings, fmt.Sprintf("group %d: %s", group, d.waiting))
		}
		decisions = append(decisions, d)
	}
	if findings != nil {
		return nil, fmt.Errorf("the origin nodes have different histories, so you must choose: run this again with `--from NODE`, "+
			"which names one whose history goes on. The others will set their rows aside for `freshet salvage`\n%s", strings.Join(findings, "\n"))
	}
	return decisions, nil
}

// decide lets a node act only if no other would. If the group has a leader, only that node's word counts.
func decide(nodes []*freshetv1.Node, answers []*freshetv1.PlanOverrideResponse, group uint32, mute []string) decision {
	d := decision{actor: -1}
	d.leader = slices.IndexFunc(answers, func(a *freshetv1.PlanOverrideResponse) bool { return a.GetPlans()[group].GetLeading() })
	var actors, waits []string
	for i, answer := range answers {
		plan := answer.GetPlans()[group]
		if d.leader >= 0 && !plan.GetLeading() {
			continue
		}
		switch {
		case plan.GetNeedsChoice():
			return decision{leader: d.leader, actor: -1, needsChoice: true, waiting: nodes[i].Name + ": " + plan.Waiting}
		case plan.GetAction() != "":
			d.actor, actors = i, append(actors, nodes[i].Name)
		case plan.GetWaiting() != "":
			waits = append(waits, nodes[i].Name+": "+plan.Waiting)
		}
	}
	switch {
	case d.leader < 0 && len(mute) > 0:
		d.waiting = strings.Join(mute, " and ") + " takes connections, but does not answer: wait while it reads its log, or else stop it"
	case len(actors) > 1:
		d.waiting = strings.Join(actors, " and ") + " would each go on from its own log"
	case len(actors) == 0:
		d.waiting = strings.Join(waits, "; ")
	}
	return d
}

// act has one node override some groups, and accept the loss of what regions hold in others.
func (o *overrider) act(ctx context.Context, node *freshetv1.Node, overridden, led []uint32) error {
	if len(overridden)+len(led) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	connection, err := dial(trust.Origin, node.Address, o.options)
	if err != nil {
		return err
	}
	defer connection.Close()
	service := freshetv1.NewMembershipServiceClient(connection)
	note := func(outcomes map[uint32]string) {
		for group, outcome := range outcomes {
			o.outcomes[int(group)] = append(o.outcomes[int(group)], node.Name+" "+outcome)
		}
	}
	if len(overridden) > 0 {
		answer, err := service.Override(ctx, &freshetv1.OverrideRequest{AcceptDataLoss: true, Groups: overridden, Reached: o.reached, From: o.from})
		if err != nil {
			return err
		}
		note(answer.Outcomes)
	}
	if len(led) > 0 {
		answer, err := service.AcceptLoss(ctx, &freshetv1.AcceptLossRequest{AcceptDataLoss: true, Groups: led})
		if err != nil {
			return err
		}
		note(answer.Outcomes)
	}
	return nil
}

// listening names the nodes that did not answer in the last round, and whose ports are open.
// A node opens its port before it reads its log, and answers only afterwards.
func (o *overrider) listening(ctx context.Context) []string {
	const timeout = 500 * time.Millisecond
	names := make([]string, len(o.cluster.Origins))
	var probing sync.WaitGroup
	for i, node := range o.cluster.Origins {
		if slices.Contains(o.reached, node.Name) {
			continue
		}
		probing.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			connection, err := reach.Dial(ctx, new(net.Dialer), node.Address)
			if err != nil {
				return
			}
			defer connection.Close()
			// A proxy takes connections for a node that is gone too, but then closes them.
			_ = connection.SetReadDeadline(time.Now().Add(timeout))
			if _, err := connection.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
				names[i] = node.Name
			}
		})
	}
	probing.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
