package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/fanout"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// A relay stamps each row with the epoch in which it last changed here (store/stamps.go). One byte for
// each row then says what every receiver lacks that has left the log, however many they are. See round.go.

// epochsPerTarget has the stamps come round after two targets, which by default is beyond the bound.
const epochsPerTarget = store.StampCycle / 2

// KeepLog makes the partition a relay's, which logs its blocks and stamps its rows. It may have no sessions, unless it is one already.
func (p *Partition) KeepLog() {
	if p.log.keeps {
		return
	}
	p.log.keeps, p.log.stamp = true, store.StampOf(0)
	p.Rows.StampWith(&p.log.stamp)
	p.log.nextEpoch()
}

func (p *Partition) maybeEndEpoch(now time.Duration) {
	if log := &p.log; log.keeps && now >= log.epochEnds {
		log.epochEnds = now + p.planner.Target()/epochsPerTarget
		log.nextEpoch()
	}
}

func (l *blockLog) nextEpoch() {
	l.NextEpoch(store.StampCycle)
	number, _ := l.Epoch().Number()
	l.stamp = store.StampOf(number)
}

// stampsSince returns the stamps of all rows that have changed in an epoch or later. Where that is in doubt, it returns every stamp.
func (l *blockLog) stampsSince(epoch fanout.Epoch) store.Stamps {
	first, firstIntact := epoch.Number()
	last, lastIntact := l.Epoch().Number()
	if !firstIntact || !lastIntact {
		return store.EveryStamp
	}
	return store.StampsOf(first, last)
}
