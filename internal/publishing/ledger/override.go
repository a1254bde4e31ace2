package ledger

import (
	"encoding/binary"
	"time"
)

// kindOverride is followed by 8 bytes: the wall clock, in nanoseconds.
const kindOverride = 20

// OverrideEntry returns the entry that follows an override. It begins a new era of versions, and
// stamps every row again, so that regions which hold what was lost go forward to what is left.
func OverrideEntry(wall time.Time) []byte {
	return binary.LittleEndian.AppendUint64([]byte{kindOverride}, uint64(wall.UnixNano()))
}

func (l *Ledger) override(body []byte) (uint64, error) {
	if len(body) != 8 {
		return 0, errMalformed
	}
	l.setVersion(l.version.NextEra(time.Unix(0, int64(binary.LittleEndian.Uint64(body)))))
	for _, held := range l.copies {
		held.CommitOverride(l.version)
	}
	l.lineage.Reset(nil) // not before: a region must meet only the new era
	return uint64(l.version), nil
}
