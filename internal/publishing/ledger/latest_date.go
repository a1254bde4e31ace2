package ledger

import "time"

// LatestDate returns the time of the group's newest version, in whole seconds.
func (l *Ledger) LatestDate() time.Time { return time.Unix(l.currentDating().Latest, 0) }
