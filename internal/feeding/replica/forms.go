package replica

import (
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A relay keeps a block of rounded rows in two forms, end to end; see coding/local.go. Another relay is sent both,
// since it passes them on. A host is sent the one that is cheap to decode, unless its connection is too narrow for that.

// finish makes a turn's messages ready to leave.
func (out *Outbound) finish(turn mux.Turn, messages []*wire.Message) {
	for _, message := range messages {
		out.address(message)
		if forwarded := message.GetForwarded(); forwarded != nil && (turn.Pace.Narrow || out.Peer.Remote.Role == Host) {
			forwarded.Rows = feed.InOneForm(forwarded.Rows, turn.Pace.Narrow)
		}
	}
}
