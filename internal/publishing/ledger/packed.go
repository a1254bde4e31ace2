package ledger

import (
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// expansions is the memory in which a node's ledgers expand entries. Nothing keeps a part of a publish or an opening once it has been applied.
var expansions = sync.Pool{New: func() any { return new([]byte) }}

// applyPacked applies the entry for which a packed one stands. It holds that to its checksum, just as the group does with the packed one.
func (l *Ledger) applyPacked(now time.Duration, packed []byte) (uint64, error) {
	scratch := expansions.Get().(*[]byte)
	defer expansions.Put(scratch)
	if data, err := entry.Expand(*scratch, packed); err == nil {
		*scratch = data
		result, refusal := l.Apply(now, data)
		// A refusal may be of a bit that flipped meanwhile, and then the other members have not refused.
		if refusal == nil || entry.StandsFor(packed, data) {
			return result, refusal
		}
	}
	l.MarkDamaged()
	return 0, group.ErrNotLeader // the entry will be applied after the reload
}
