// Package undo keeps the rows that recent publishes have replaced, so that a release can be rolled back.
//
// Time is cut into periods, of a minute by default, and the start of each is a restore point. A version reads
// as a time, so a restore point is a version too: the rows as of that point are those that all lower versions made.
// A row is recorded when it first changes in a period:
//
//	row 7 is written at   11:58:20   12:00:10   12:00:40   12:01:05
//	what is recorded                 11:58:20   nothing    12:00:40
//
// To return to 12:00, read the records from then on, and take those whose row is older than 12:00. That gives
// one value for each row that has changed, with no index. A row that did not exist is recorded with no value.
// Tombstones are dropped, so a row that was deleted and added again may have further records of that kind. The first counts.
//
// Each member of a group records what it applies, and nothing is replicated or repaired. A member's log has
// gaps wherever it took a snapshot, or had no room on its disk. But all members apply the same entries, so a reader
// may take each span of versions from whichever node has it, even from one that has left the group.
// It compares two nodes (agree.go), and a rollback pins what it reads until it has ended (pins.go).
//
// journal/rolling-back.md has the alternatives.
package undo

import (
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// fewestPoints is how many restore points a history has at least, if it has as many seconds.
const fewestPoints = 30

// Period returns the time between the restore points of a history of some length. It divides a minute.
func Period(length time.Duration) time.Duration {
	period := time.Minute
	for period > time.Second && (period > length/fewestPoints || time.Minute%period != 0) {
		period -= time.Second
	}
	return period
}

// PointAt returns the restore point at a time, in the era of some version.
func PointAt(at time.Time, era row.Version) row.Version {
	startOfEra := era - row.Version(era.Time().UnixMicro())
	return startOfEra + row.Version(at.Unix())*row.PerSecond
}

// versionsIn returns how many versions a period has room for.
func versionsIn(period time.Duration) row.Version {
	return row.Version(period/time.Second) * row.PerSecond
}

// pointBefore returns the start of the period that a version lies in.
func pointBefore(version row.Version, period time.Duration) row.Version {
	return version - row.Version(version.Time().UnixMicro())%versionsIn(period)
}
