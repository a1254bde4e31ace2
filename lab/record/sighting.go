package record

import (
	"slices"
	"time"
)

// A sighting says that a host had served a version of a row by some time.
// A row's sightings on one host rise in version.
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
func (h *history) sight(a Answer) (earlier uint64, backward bool) {
	oldest, count, news := 0, 0, true
	for i, s := range h.sightings {
		if s.host != a.Host {
			continue
		}
		if count++; count == 1 {
			oldest = i
		}
		news = s.version < a.Version
		if s.version > a.Version && time.Duration(s.by)*time.Millisecond < a.Sent {
			earlier, backward = s.version, true
		}
	}
	if news {
		if count == keptSightings {
			h.sightings = slices.Delete(h.sightings, oldest, oldest+1)
		}
		by := uint32((a.Received + time.Millisecond - 1) / time.Millisecond)
		h.sightings = append(h.sightings, sighting{version: a.Version, host: a.Host, by: by})
	}
	return earlier, backward
}
