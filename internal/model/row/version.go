package row

import "time"

// Version orders the changes of a partition. It reads as Unix microseconds:
// the second in which the leader stamped it, plus a count within that second.
// Counting, where the clock's own fraction would do, makes a version cheap to send.
//
// Only people read a version as a time. No promise rests on a wall clock.
// Zero is older than every published version.
type Version uint64

// PerSecond is how many versions one second has room for.
const PerSecond = 1_000_000

// Next returns the version that follows v when the wall clock reads now.
// It is greater than v whatever the clock says.
func (v Version) Next(now time.Time) Version {
	return max(v+1, Version(max(now.Unix(), 0))*PerSecond)
}

// Time returns roughly when v was stamped.
func (v Version) Time() time.Time { return time.UnixMicro(int64(v)).UTC() }
