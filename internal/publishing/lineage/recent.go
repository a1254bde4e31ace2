package lineage

import (
	"sort"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Two futures share the tag of the run in which they part; see futures.go. So each version also has a *fine tag*:
// 8 bits of the hash as it was issued. There are too many to keep for as long as the runs, so a member
// has only the newest, and only in memory.

// maxRecent is 6 s of the busiest group, and an hour of one that takes 9 publishes a second.
const maxRecent = 1 << 15

// fineTag tells the futures of one run apart. Zero is unknown, and contradicts nothing.
type fineTag uint8

// tags is what a seal says of its version's future.
type tags struct {
	run  Tag
	fine fineTag
}

// recent is the newest versions that this member has applied, in rising order.
type recent []taggedVersion

type taggedVersion struct {
	version row.Version
	tag     fineTag
	sum     uint32
}

func newTaggedVersion(version row.Version, tag fineTag) taggedVersion {
	return taggedVersion{version, tag, uint32(history.Sum(0).With(uint64(version), uint64(tag)) >> 32)}
}

// with adds a version, unless the hash is unknown.
func (r recent) with(version row.Version, hash uint64) recent {
	if hash == 0 {
		return r
	}
	return append(r[max(0, len(r)+1-maxRecent):], newTaggedVersion(version, fineTag(1+hash%255)))
}

// tagOf takes a damaged tag for unknown, so that a flipped bit shows no loss.
func (r recent) tagOf(version row.Version) fineTag {
	at := len(r) - 1
	if at < 0 {
		return 0
	}
	if version < r[at].version {
		at = sort.Search(at, func(i int) bool { return r[i].version >= version })
	}
	if found := r[at]; found == newTaggedVersion(version, found.tag) {
		return found.tag
	}
	return 0
}
