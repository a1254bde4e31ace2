package overtaking

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// segmentRows keeps the index that is being written and searched within a core's cache.
	segmentRows = 8 << 10
	// mostSegments bounds a record at a million rows, of 16 bytes each.
	mostSegments = 128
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

// recentRows is an exact record of who has lately named which rows. A search costs a request
// one probe for each of its rows and each segment since it was sent, and nothing if it has had the group to itself.
type recentRows struct {
	keepFor time.Duration
	// segments are oldest first, and all but the last are full.
	segments []*segment
	// forgotten stands, by table, for the segments that have been let go.
	forgotten map[row.Table]lastWriters
}

// segment is a hash table of some requests' rows. Its links are one more than a place in keys, so that zero means none.
type segment struct {
	// newest links each bucket to its last row, and earlier each row to the one before it in its bucket.
	newest  [2 * segmentRows]uint16
	earlier []uint16
	keys    []row.Key
	// requestOf has each row's place in requests.
	requestOf []uint16
	requests  []recorded
	writers   lastWriters
}

type recorded struct {
	writer writerInEpoch
	table  row.Table
	at     time.Duration
}

// bucketOf needs no hash, since a key is scrambled already. Its low bits pick the partition, and so are alike within a group.
func bucketOf(key row.Key) int { return int(key >> 32 % (2 * segmentRows)) }

// add records a request's rows from one position up to another.
func (rs *recentRows) add(now time.Duration, r request, from, to int) {
	for from < to {
		s := rs.segmentWithRoom()
		s.requests = append(s.requests, recorded{r.writer, r.Table, now})
		s.writers = s.writers.followedBy(r.writer, now)
		for ; from < to && len(s.keys) < segmentRows; from++ {
			key := r.Key(from)
			bucket := &s.newest[bucketOf(key)]
			s.keys, s.earlier, s.requestOf = append(s.keys, key), append(s.earlier, *bucket), append(s.requestOf, uint16(len(s.requests)-1))
			*bucket = uint16(len(s.keys))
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
		s.keys, s.earlier, s.requestOf = make([]row.Key, 0, segmentRows), make([]uint16, 0, segmentRows), make([]uint16, 0, segmentRows)
	}
	rs.segments = append(rs.segments, s)
	return s
}

func (rs *recentRows) forget(now time.Duration) {
	for len(rs.segments) > 0 && now-rs.segments[0].writers.at > rs.keepFor {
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
	rs.segments = slices.Delete(rs.segments, 0, 1)
}

// overtook reports whether another writer may have named one of a request's first rows since it was sent.
func (rs *recentRows) overtook(r request, rows int) bool { return rs.search(r, rows, r.Key) }

// named reports whether another writer may have named one of some rows of a request's table since a time.
func (rs *recentRows) named(r request, keys []row.Key, since time.Duration) bool {
	r.sent = since
	return rs.search(r, len(keys), func(i int) row.Key { return keys[i] })
}

func (rs *recentRows) search(r request, rows int, keyAt func(int) row.Key) bool {
	if rows == 0 {
		return false
	}
	for _, s := range slices.Backward(rs.segments) {
		if s.writers.at < r.sent {
			return false
		}
		if s.writers.overtook(r) && s.overtook(r, rows, keyAt) {
			return true
		}
	}
	return rs.forgotten[r.Table].overtook(r)
}

func (s *segment) overtook(r request, rows int, keyAt func(int) row.Key) bool {
	for position := range rows {
		key := keyAt(position)
		for link := s.newest[bucketOf(key)]; link != 0; link = s.earlier[link-1] {
			if s.keys[link-1] != key {
				continue
			}
			other := &s.requests[s.requestOf[link-1]]
			if other.at < r.sent {
				break
			}
			if other.table == r.Table && other.writer != r.writer {
				return true
			}
		}
	}
	return false
}
