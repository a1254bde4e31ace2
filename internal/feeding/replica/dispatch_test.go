package replica

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// lastDispatch says how the last message was dispatched.
type lastDispatch string

func (d *lastDispatch) Dispatch(partition.CopyID, func(*coding.Decoder)) { *d = "at once" }

func (d *lastDispatch) DispatchRequest(_ partition.CopyID, mayDrop bool, _ func(*coding.Decoder)) {
	*d = map[bool]lastDispatch{false: "may wait", true: "may be dropped"}[mayDrop]
}

// What a host that keeps up sends all the time must never wait, or a thief's requests would hold up its pings.
func TestOnlyCostlyRequestsWaitForTheAllowance(t *testing.T) {
	for message, want := range map[*wire.Message]lastDispatch{
		{Body: &wire.Message_Subscribe{}}:   "may wait",
		{Body: &wire.Message_Check{}}:       "may wait",
		{Body: &wire.Message_Differences{}}: "may wait",
		{Body: &wire.Message_Reads{}}:       "may be dropped",
		{Body: &wire.Message_Receipt{}}:     "at once",
		{Body: &wire.Message_Hurry{}}:       "at once",
		{Body: &wire.Message_Rows{}}:        "at once",
	} {
		var got lastDispatch
		peer := Peer{dispatcher: &got}
		if peer.dispatch(partition.BaseModel.Copy(0), message, nil); got != want {
			t.Errorf("%T: %s, and not: %s", message.Body, got, want)
		}
	}
}
