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
	"github.com/larkfeed/freshet/internal/network/trust"
)

// overrideSettles is how long Override goes on after the last group that it changed or waited for. Just
// after a restore, groups find out that they are behind one by one, so a single round would miss some.
const overrideSettles = 3 * time.Second

// Override has the given groups, or all, go on with the origin nodes that are up, if they are without
// a leader. Acknowledged rows that only other nodes hold are missing until those come back. Where a group
// has a leader, that leader's log prevails over a member or a region of another history.
//
// It asks every node first, and has one node act for each group. It waits, until ctx ends, while a node that
// is running cannot answer yet. It returns what was done, by group, even with an error. Calling it again is safe.
func Override(ctx context.Context, origins []string, groups []int, options ...grpc.DialOption) (map[int][]string, error) {
	cluster, err := describeOrigin(ctx, origins, options, describeNodes)
	if err != nil {
		return nil, err
	}
	o := &overrider{cluster: cluster, options: options, outcomes: map[int][]string{}}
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
			return o.outcomes, nil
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
	// reached names the nodes that answered in the last round.
	reached  []string
	outcomes map[int][]string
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

	acting, accepting := make([][]uint32, len(answers)), make([][]uint32, len(answers))
	for i, d := range decideTogether(o.cluster.Origins, answers, o.groups, mute) {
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
	plans, err := freshetv1.NewMembershipServiceClient(node).PlanOverride(ctx, &freshetv1.PlanOverrideRequest{Groups: o.groups, Reached: o.reached})
	switch status.Code(err) {
	case codes.OK:
		return &reply{plans: plans}, nil
	case codes.Unimplemented:
		return nil, errors.New("an origin node runs an earlier release, whose override can destroy rows: upgrade it first")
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
	// These are from the plans that count.
	goneOn, givesUp bool
}

// decideTogether keeps the groups on one history. One that took no publish after a return to other folders looks,
// by itself, as if those were still given up.
func decideTogether(nodes []*freshetv1.Node, answers []*freshetv1.PlanOverrideResponse, groups []uint32, mute []string) (decisions []decision) {
	var goneOn, givenUp, unknown []uint32
	for _, group := range groups {
		d := decide(nodes, answers, group, mute)
		if decisions = append(decisions, d); d.goneOn {
			goneOn = append(goneOn, group)
		} else if d.givesUp {
			givenUp = append(givenUp, group)
		} else if d.waiting != "" || len(mute) > 0 ||
			slices.ContainsFunc(answers, func(a *freshetv1.PlanOverrideResponse) bool { return a.GetPlans()[group].GetWaiting() != "" }) {
			unknown = append(unknown, group) // its leader may not have heard the member that is waiting, or silent
		}
	}
	for i, d := range decisions {
		if goneOn != nil && givenUp != nil && (d.goneOn || d.givesUp) {
			decisions[i].waiting = fmt.Sprintf("some node has followed an override that the others lack. Those have taken publishes since in groups %v, though not in %v, so you must choose. "+
				"To go on from theirs, restart that node on an empty folder, and keep its own for `freshet salvage`. "+
				"To go on from its logs, stop the other origin nodes, override these groups with `--group`, and start them again", goneOn, givenUp)
			if d.waiting != "" {
				decisions[i].waiting += "; " + d.waiting
			}
		} else if unknown != nil && (d.goneOn || d.givesUp) && d.waiting == "" {
			// A group that has acted, either way, no longer says which way it went.
			decisions[i].waiting = fmt.Sprintf("some node has followed an override that the others lack, and groups %v cannot tell yet whose log they would go on from: "+
				"let every origin node that is running load and reach the others, or stop it", unknown)
		}
	}
	return decisions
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
		d.goneOn, d.givesUp = d.goneOn || plan.GetGoneOn(), d.givesUp || plan.GetGivesUp()
		switch {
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
	ctx, cancel := context.WithTimeout(ctx, describePatience)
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
		answer, err := service.Override(ctx, &freshetv1.OverrideRequest{AcceptDataLoss: true, Groups: overridden, Reached: o.reached})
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
	const patience = 500 * time.Millisecond
	names := make([]string, len(o.cluster.Origins))
	var probing sync.WaitGroup
	for i, node := range o.cluster.Origins {
		if slices.Contains(o.reached, node.Name) {
			continue
		}
		probing.Go(func() {
			connection, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, "tcp", node.Address)
			if err != nil {
				return
			}
			defer connection.Close()
			// A proxy takes connections for a node that is gone too, but then closes them.
			_ = connection.SetReadDeadline(time.Now().Add(patience))
			if _, err := connection.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
				names[i] = node.Name
			}
		})
	}
	probing.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
