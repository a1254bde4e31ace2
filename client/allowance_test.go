package client

import (
	"context"
	"testing"
	"testing/synctest"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestABlockedPushGoesOnOnceAnotherLaneHasFreedTheAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, values := new(allowance), make([]byte, 1<<20)
		slow, leaderless := &lane{allowance: shared}, &lane{allowance: shared}
		push := func(ctx context.Context, l *lane, count int) (isDone *bool) {
			isDone = new(bool)
			go func() {
				for range count {
					l.push(&part{ctx: ctx, rows: &freshetv1.Rows{Values: values}, batch: newSubmission(ctx, 1, []*lane{l})}, nil, &offers{})
				}
				*isDone = true
			}()
			synctest.Wait()
			return isDone
		}
		const window = laneBytes >> 20
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		first, second := push(ctx, slow, window+63), push(t.Context(), leaderless, window+1)
		if !*first || *second {
			t.Fatalf("the first lane took its parts: %t, and the second: %t", *first, *second)
		}
		giveUp()
		if synctest.Wait(); !*second {
			t.Error("the push is still blocked")
		}
	})
}
