package overtaking

import (
	"slices"
	"sort"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// segmentRows are forgotten together.
	segmentRows = 8 << 10
	// mostSegments bounds a record at a million rows, of 14 bytes each.
	mostSegments = 128
	// buckets is about how many rows a busy group takes in two seconds, which is how old a request is on an overloaded node.
	buckets = 64 << 10
)

type writerInEpoch struct {
	name  string
	epoch uint64
}

// lastWriters says who last did something and when, and when anybody else last did. A time of zero means never.
type lastWriters struct {
	writer      writerInEpoch
	at, otherAt time.Duration
}

func (l lastWriters) followedBy(writer writerInEpoch, at time.Duration) lastWriters {
	return lastWriters{writer: writer, at: at, otherAt: l.apartFrom(writer)}
}

// overtook reports whether another writer has done it since a request was sent.
func (l lastWriters) overtook(r request) bool {
	at := l.apartFrom(r.writer)
	return at != 0 && at >= r.sent
}

func (l lastWriters) apartFrom(writer writerInEpoch) time.Duration {
	if l.writer == writer {
		return l.otherAt
	}
	return l.at
}

// recentRows is an exact record of who has lately named which rows. It is one hash table, whose chains run from the newest row to the oldest.
// So a search takes about one probe for each row, however long the request has waited, and none if its writer has had the group to itself.
type recentRows struct {
	keepFor time.Duration
	// segments are oldest first, and all but the last are full. first is the number of the oldest row.
	segments []*segment
	first    rowNumber
	// newest has the last row of each bucket. It is nil while there are no segments.
	newest  *[buckets]rowNumber
	writers lastWriters
	// forgotten stands, by table, for the segments that have been let go.
	forgotten map[row.Table]lastWriters
}

// rowNumber counts rows, and wraps round. A link that was never set, or is very old, may therefore lead into another bucket's chain.
// That does no harm, since keys are compared, and such a link has nothing of its own bucket behind it.
type rowNumber uint32

// segment is the rows of some requests, in the order of their admission.
type segment struct {
	// earlier links each row to the one before it in its bucket, and requestOf has its place in requests.
	keys      []row.Key
	earlier   []rowNumber
	requestOf []uint16
	requests  []recorded
}

func (s *segment) lastAt() time.Duration { return s.requests[len(s.requests)-1].at }

type recorded struct {
	writer writerInEpoch
	table  row.Table
	at     time.Duration
	// firstRow is the place of its first row in the segment.
	firstRow int
}

// bucketOf needs no hash, since a key is scrambled already. Its low bits pick the partition, and so are alike within a group.
func bucketOf(key row.Key) int { return int(key >> 32 % buckets) }

// add records a request's rows.
func (rs *recentRows) add(now time.Duration, r request) {
	for from, to := 0, r.Len(); from < to; {
		s := rs.segmentWithRoom()
		s.requests = append(s.requests, recorded{r.writer, r.Table, now, len(s.keys)})
		rs.writers = rs.writers.followedBy(r.writer, now)
		segmentsFirst := rs.first + rowNumber((len(rs.segments)-1)*segmentRows)
		for ; from < to && len(s.keys) < segmentRows; from++ {
			key := r.Key(from)
			bucket := &rs.newest[bucketOf(key)]
			s.earlier, s.requestOf = append(s.earlier, *bucket), append(s.requestOf, uint16(len(s.requests)-1))
			*bucket = segmentsFirst + rowNumber(len(s.keys))
			s.keys = append(s.keys, key)
		}
	}
}

func (rs *recentRows) segmentWithRoom() *segment {
	if n := len(rs.segments); n > 0 && len(rs.segments[n-1].keys) < segmentRows {
		return rs.segments[n-1]
	}
	if len(rs.segments) == mostSegments {
		rs.dropOldest()
	}
	s := &segment{}
	if len(rs.segments) > 0 { // the last one was filled, so this one is likely to be
		s.keys, s.earlier, s.requestOf = make([]row.Key, 0, segmentRows), make([]rowNumber, 0, segmentRows), make([]uint16, 0, segmentRows)
	} else {
		rs.newest = new([buckets]rowNumber)
	}
	rs.segments = append(rs.segments, s)
	return s
}

func (rs *recentRows) forget(now time.Duration) {
	for len(rs.segments) > 0 && now-rs.segments[0].lastAt() > rs.keepFor {
		rs.dropOldest()
	}
}

func (rs *recentRows) dropOldest() {
	if rs.forgotten == nil {
		rs.forgotten = map[row.Table]lastWriters{}
	}
	for _, old := range rs.segments[0].requests {
		rs.forgotten[old.table] = rs.forgotten[old.table].followedBy(old.writer, old.at)
	}
	rs.first += segmentRows
	if rs.segments = slices.Delete(rs.segments, 0, 1); len(rs.segments) == 0 {
		rs.newest = nil
	}
}

// overtook reports whether another writer may have named one of a request's rows since it was sent.
func (rs *recentRows) overtook(r request) bool {
	if !rs.writers.overtook(r) {
		return false
	}
	if from, end := rs.placesSince(r.sent); from < end {
		for position := range r.Len() {
			if rs.chainHas(r, r.Key(position), from, end) {
				return true
			}
		}
	}
	return rs.forgotten[r.Table].overtook(r)
}

// placesSince returns the rows that were admitted at a time or later, counted from the oldest that is kept.
func (rs *recentRows) placesSince(since time.Duration) (from, end uint32) {
	i := sort.Search(len(rs.segments), func(i int) bool { return rs.segments[i].lastAt() >= since })
	if i == len(rs.segments) {
		return 0, 0
	}
	requests, last := rs.segments[i].requests, len(rs.segments)-1
	oldest := requests[sort.Search(len(requests), func(j int) bool { return requests[j].at >= since })]
	return uint32(i*segmentRows + oldest.firstRow), uint32(last*segmentRows + len(rs.segments[last].keys))
}

// chainHas reports whether another writer has named a row of the request's table between two places.
func (rs *recentRows) chainHas(r request, key row.Key, from, end uint32) bool {
	for place := uint32(rs.newest[bucketOf(key)] - rs.first); from <= place && place < end; {
		s, i := rs.segments[place/segmentRows], place%segmentRows
		if s.keys[i] == key {
			if other := &s.requests[s.requestOf[i]]; other.table == r.Table && other.writer != r.writer {
				return true
			}
		}
		place, end = uint32(s.earlier[i]-rs.first), place
	}
	return false
}
