package intake

import (
	"context"
	"errors"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

func TestOnlyTrainersThatKeepAskingCountAsWaiting(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		every, until time.Duration
		answer       error
		want         time.Duration
	}{
		"each is acknowledged":      {second, time.Minute, nil, 0},
		"each is overtaken":         {second, time.Minute, errOvertaken, time.Minute},
		"the group has no room":     {2 * second, time.Minute, errShareIsFull, time.Minute},
		"the node does not lead":    {second, time.Minute, group.ErrNotLeader, time.Minute},
		"the trainer has given up":  {second, 45 * second, errOvertaken, 0},
		"it asks only now and then": {20 * second, time.Minute, group.ErrNotLeader, 0},
		"it has been replaced":      {second, time.Minute, ledger.ErrFenced, 0},
		"its rows are malformed":    {second, time.Minute, Invalid(errors.New("too wide")), 0},
	} {
		var o outcomes
		for now := time.Duration(0); now <= c.until; now += c.every {
			o.begin(now)
			o.end(now, c.answer)
		}
		if got := o.at(time.Minute); got.Waited != c.want || (got.AcknowledgedAgo == 0) != (c.answer == nil) {
			t.Errorf("%s: got %+v, want a wait of %v", name, got, c.want)
		}
	}
}

func TestARequestThatHangsCountsAsWaitingUntilItEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	s, ended := New(tablesNeverCome{}, nil, nil, partition.Shape{Groups: 2, Partitions: 2}, nil), make(chan error)
	request := &freshetv1.PublishToGroupRequest{Group: 1, Rows: &freshetv1.Rows{}, Stamp: &freshetv1.Stamp{Writer: "trainer"}}
	go func() { ended <- s.waitingPass(ctx, clock.Now()).takeRequest(request, nil) }()
	waited := func(group int) time.Duration { return s.Outcomes(clock.Now()+time.Hour, group).Waited }
	for tries := 0; waited(1) < time.Hour; tries++ {
		if time.Sleep(time.Millisecond); tries == 20_000 {
			t.Fatal("the request is not counted")
		}
	}
	cancel()
	if err := <-ended; err == nil || waited(0) != 0 || waited(1) != 0 {
		t.Errorf("after %v, the groups have waits of %v and %v", err, waited(0), waited(1))
	}
}
