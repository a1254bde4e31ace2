package replica

import (
	"sync/atomic"
	"time"
)

// readLately is for how long after a lookup its release counts as being read.
const readLately = 10 * time.Second

// NoteReleaseRead records a lookup in a release that the catalog has. It takes no lock, and writes at most once a second.
func (n *Node) NoteReleaseRead(now time.Duration, release string) {
	entry, found := n.releaseReads.Load(release)
	if !found {
		entry, _ = n.releaseReads.LoadOrStore(release, new(atomic.Int64))
	}
	readUntil := entry.(*atomic.Int64)
	if time.Duration(readUntil.Load()) < now+readLately-time.Second {
		readUntil.Store(int64(now + readLately))
	}
}

// ReleasesRead lists those that have lately had a lookup.
func (n *Node) ReleasesRead(now time.Duration) (names []string) {
	for _, name := range n.Catalog().ReleaseNames() {
		if entry, found := n.releaseReads.Load(name); found && now < time.Duration(entry.(*atomic.Int64).Load()) {
			names = append(names, name)
		}
	}
	return names
}
