package record

import (
	"sort"
	"time"
)

// A sighting says that a host had served a version of a row by some time.
// A row's sightings are in order of host, and on one host they rise in version.
type sighting struct {
	version uint64
	host    uint32
	// by is in milliseconds, rounded up.
	by uint32
}

// keptSightings is how many versions are remembered for a row and host. The
// newest is not enough: it does not bind a lookup that was under way when it came.
const keptSightings = 3

// sight notes an answer. If the host had served a higher version before the
// lookup was even sent, it returns that version. Lookups that overlap in time
// may be answered in either order.
func (h history) sight(a Answer, horizon time.Duration) (earlier uint64, backward bool) {
	all := h.sightings.of(h.at)
	first := sort.Search(len(all), func(i int) bool { return all[i].host >= a.Host })
	end := first
	for ; end < len(all) && all[end].host == a.Host; end++ {
		if all[end].version > a.Version && all[end].binds(a.Sent) {
			earlier, backward = all[end].version, true
		}
	}
	seen := sighting{version: a.Version, host: a.Host, by: uint32((a.Received + time.Millisecond - 1) / time.Millisecond)}
	switch {
	case end > first && all[end-1].version >= a.Version:
	case end-first == keptSightings:
		copy(all[first:], all[first+1:end])
		all[end-1] = seen
	default:
		h.sightings.insert(h.at, end, seen, func(all []sighting) []sighting { return needed(all, horizon) })
	}
	return earlier, backward
}

func (s sighting) binds(sent time.Duration) bool { return time.Duration(s.by)*time.Millisecond < sent }

// needed drops each sighting whose successor binds all lookups sent since the
// horizon. An answer that is below the one is below the other too.
func needed(all []sighting, horizon time.Duration) []sighting {
	kept := all[:0]
	for i, s := range all {
		if next := i + 1; next == len(all) || all[next].host != s.host || !all[next].binds(horizon) {
			kept = append(kept, s)
		}
	}
	return kept
}
