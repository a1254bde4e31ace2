package replica

import (
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// reportReleasesBytes is the room in a report for naming every release twice, as held and as read. Each name has a tag and a length.
const reportReleasesBytes = 2 * partition.MaxModels * catalog.MaxReleases * (catalog.MaxReleaseName + 2)

// readLately is for how long after a lookup its release counts as being read.
const readLately = 10 * time.Second

// UnnamedRelease stands for base where a lookup names no release.
const UnnamedRelease = ""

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
		if n.WasRead(now, name) {
			names = append(names, name)
		}
	}
	return names
}

// WasRead reports whether a release has lately had a lookup.
func (n *Node) WasRead(now time.Duration, release string) bool {
	entry, found := n.releaseReads.Load(release)
	return found && now < time.Duration(entry.(*atomic.Int64).Load())
}
