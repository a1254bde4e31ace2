package feed

import (
	"encoding/binary"
	"time"

	"github.com/larkfeed/freshet/internal/priority"
	"github.com/larkfeed/freshet/internal/row"
)

// Each origin member keeps a feed for each region, but only the leader's sends.
// The leader lists its deliveries and the followers apply the list, so a new
// leader has the bases and deadlines of the old. A lost list costs only bytes:
// the next comparison corrects the belief.

const (
	deliveryBytes = 24
	// maxDeliveries bounds the list, in bytes, while nobody takes it.
	maxDeliveries = 1 << 15 * deliveryBytes
)

// delivered records that the receiver has been sent a version of a row.
func (f *Feed) delivered(now time.Duration, ref priority.Ref, held holding) {
	f.believe(now, ref, held, 0)
	if f.noted && len(f.deliveries) < maxDeliveries {
		f.deliveries = binary.LittleEndian.AppendUint64(f.deliveries, uint64(f.partition.table(ref).ID()))
		f.deliveries = binary.LittleEndian.AppendUint64(f.deliveries, uint64(held.key))
		f.deliveries = binary.LittleEndian.AppendUint64(f.deliveries, uint64(held.version))
	}
}

// TakeDeliveries returns the rows sent since the last call.
func (f *Feed) TakeDeliveries() []byte {
	taken := f.deliveries
	f.deliveries = nil
	return taken
}

// ApplyDeliveries believes what another member's feed has sent. It is not
// proof, so it must not be called during a session.
func (f *Feed) ApplyDeliveries(now time.Duration, deliveries []byte) {
	for ; len(deliveries) >= deliveryBytes; deliveries = deliveries[deliveryBytes:] {
		table := f.partition.Rows.Existing(row.Table(binary.LittleEndian.Uint64(deliveries)))
		if table == nil {
			continue
		}
		slot, present := table.Find(row.Key(binary.LittleEndian.Uint64(deliveries[8:])))
		if !present {
			continue
		}
		ref, version := refOf(table, slot), row.Version(binary.LittleEndian.Uint64(deliveries[16:]))
		// A backlog that came from a snapshot may be newer than the notes replayed over it.
		if ticket, waiting := f.backlog.find(ref); !waiting || f.backlog.lacks[ticket].held < version {
			f.believe(now, ref, holding{version: version}, 0)
		}
	}
}
