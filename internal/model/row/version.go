package row

import (
	"math"
	"time"
)

// Version orders the changes of a partition. It reads as Unix microseconds:
// the second in which the leader stamped it, plus a count within that second.
// Counting, where the clock's own fraction would do, makes a version cheap to send.
//
// Each override or resume of the partition's group begins an era, whose number is put in front of
// those sixteen digits. So it is above all that the group may have lost, whatever the clocks said.
//
// Only people read a version as a time. No promise rests on a wall clock.
// Zero is older than every published version.
type Version uint64

// PerSecond is how many versions one second has room for.
const PerSecond = 1_000_000

// perEra is how many one era has room for. That lasts until the year 2286.
const perEra = 10_000_000_000 * PerSecond

// LastEra is the last that a Version has room for.
const LastEra = math.MaxUint64/perEra - 1

// Next returns the version that follows v when the wall clock reads now.
// It is greater than v whatever the clock says.
func (v Version) Next(now time.Time) Version {
	return max(v+1, v/perEra*perEra+withinEra(now))
}

// Era counts the overrides and resumes that came before v.
func (v Version) Era() uint64 { return uint64(v / perEra) }

// NextEra returns the first version of the era that follows v's.
func (v Version) NextEra(now time.Time) Version { return (v/perEra+1)*perEra + withinEra(now) }

// Resumed is NextEra for a resume. It reads as a later time than v, so that times keep their order across it.
func (v Version) Resumed(now time.Time) Version { return v.Next(now) + perEra }

// Earlier returns the first version of v's era that was stamped so long before v.
func (v Version) Earlier(by time.Duration) Version {
	return v/perEra*perEra + withinEra(v.Time().Add(-max(0, by)))
}

func withinEra(now time.Time) Version {
	const lastSecond = perEra/PerSecond - 1
	return Version(min(max(now.Unix(), 0), lastSecond)) * PerSecond
}

// InEra returns the version of another era that reads as the same time.
func (v Version) InEra(era uint64) Version { return Version(era)*perEra + v%perEra }

// Time returns roughly when v was stamped.
func (v Version) Time() time.Time { return time.UnixMicro(int64(v % perEra)).UTC() }

// AtLeast returns the row under a version that is no lower than floor.
func (r Row) AtLeast(floor Version) Row {
	r.Version = max(r.Version, floor)
	return r
}
