package e2e

import (
	"errors"
	"slices"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// A leader has the operator's word just as the other members stall, and dies before they have heard of it.
func TestNoGroupIsCalledResumedWhileOnlyItsLeaderKnows(t *testing.T) {
	plan := smallest()
	plan.Copies = 0
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	for _, node := range c.Processes() {
		node.Kill()
	}
	c.startAll(c.Origins...)
	services := map[*local.Process]freshetv1.MembershipServiceClient{}
	for _, node := range c.Origins {
		services[node] = freshetv1.NewMembershipServiceClient(c.dial(node.Address))
	}
	var leader *local.Process
	c.await(func() error {
		for _, leader = range c.Origins {
			if planned, _ := services[leader].Resume(c.ctx, &freshetv1.ResumeRequest{DryRun: true}); len(planned.GetGroups()) > 0 {
				return nil
			}
		}
		return errors.New("no node could resume a group")
	})
	others := slices.DeleteFunc(slices.Clone(c.Origins), func(node *local.Process) bool { return node == leader })
	c.freeze(others...)
	resumed, err := services[leader].Resume(c.ctx, &freshetv1.ResumeRequest{})
	if err != nil || len(resumed.Groups) > 0 {
		t.Errorf("with the other members stalled, the leader answers %v (%v)", resumed, err)
	}
	leader.Kill()
	c.thaw(others...)
	c.startAll(leader)
	c.resume()
	c.publishUsers(trainer, 2, hundredUsers(0), nil)
}
