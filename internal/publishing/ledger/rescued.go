package ledger

// A rescue gives a row a new version, which says when it came back and not how new it is. So the group also remembers
// the version that each rescued row had in the lost history. Another copy of that history is judged against those.
// Of older rescues it remembers only how new each one's rows were, which still shows that a row from beyond there is newer.
// It keeps those rows that may never have been committed, since no later history need lead through them.
// One that does not is not known to be newer: it may have begun from a backup, and those rows may have been acknowledged.

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"sync"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// kindSources is followed by a rescueSources, as JSON. It takes no version, so a member of an earlier release can skip it.
const kindSources = 42

const (
	// maxRescued is about how many rescued rows a group remembers. Forgetting one only puts it in doubt.
	maxRescued = 1 << 20
	// maxOlder bounds the rescues whose rows are forgotten, by their size. It is some tens of thousands of them.
	maxOlder = 1 << 20
	// maxSourceTerms is how many of the lost history's last terms are kept with each rescue.
	maxSourceTerms = 64
	// sourceBytes holds a key and a version.
	sourceBytes = 16
)

// UnknownSource is the source of a row whose state may never have been published, and so outranks no other copy's.
// It is beyond every position, so like an export's row it is compared with none, and another state of the row is in doubt.
const UnknownSource = row.Version(math.MaxUint64)

// rescueSources says where the rows of one rescue came from.
type rescueSources struct {
	// JudgedAt names the rescue. Version is the one that it was given, or zero until it has taken effect.
	JudgedAt, Version row.Version
	Table             row.Table
	From              history.Position
	// Rows has each row's key, and its version in From.
	Rows []byte
	// UnsureFrom is that of the Provenance of an origin's disk, which had every change up to From.Highest. Otherwise it is zero.
	UnsureFrom row.Version `json:",omitempty"`
	// Newest is the highest version that has been left out of Rows. If it is zero, any up to From.Highest may have been.
	Newest row.Version `json:",omitempty"`
}

// newestOf returns a version that a row of the rescue had at most.
func (s rescueSources) newestOf(key row.Key) row.Version {
	for packed := range slices.Chunk(s.Rows, sourceBytes) {
		if row.Key(binary.LittleEndian.Uint64(packed)) == key {
			return row.Version(binary.LittleEndian.Uint64(packed[8:]))
		}
	}
	return cmp.Or(s.Newest, s.From.Highest)
}

// size is in rows, or in what takes as much room.
func (s rescueSources) size() int { return len(s.Rows)/sourceBytes + 4*len(s.From.Terms) + 8 }

// SourcesEntry returns the entry that goes before a rescue, with the salvaged version of each of its rows.
func SourcesEntry(judgedAt row.Version, table row.Table, salvaged []row.Row, from history.Position) []byte {
	return DiskSourcesEntry(judgedAt, table, salvaged, from, 0)
}

// DiskSourcesEntry is SourcesEntry for an origin's disk whose log had entries, from some version on, that it did not know to be committed.
func DiskSourcesEntry(judgedAt row.Version, table row.Table, salvaged []row.Row, from history.Position, unsureFrom row.Version) []byte {
	from.Terms = from.Terms[max(0, len(from.Terms)-maxSourceTerms):]
	sources := rescueSources{JudgedAt: judgedAt, Table: table, From: from, UnsureFrom: unsureFrom}
	for _, r := range salvaged {
		sources.Rows = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(sources.Rows, uint64(r.Key)), uint64(r.Version))
	}
	text, _ := json.Marshal(sources) // it has only numbers and bytes
	return append([]byte{kindSources}, text...)
}

// rescued is the sources of a group's last rescues. It decides nothing that is replicated, and is safe for concurrent use.
type rescued struct {
	mu sync.Mutex
	// recent is in order. Only the last may have no Version.
	recent []rescueSources
	size   int
	// older is in order too. Each has a Version, and only the Rows from its UnsureFrom on. All its rows were at or below its From.Highest.
	older     []rescueSources
	olderSize int
}

// announce applies a SourcesEntry.
func (r *rescued) announce(body []byte) error {
	var sources rescueSources
	if json.Unmarshal(body, &sources) != nil || sources.Version != 0 || len(sources.Rows)%sourceBytes != 0 {
		return errMalformed
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := len(r.recent) - 1; last >= 0 && r.recent[last].Version == 0 {
		r.size, r.recent = r.size-r.recent[last].size(), r.recent[:last]
	}
	r.size, r.recent = r.size+sources.size(), append(r.recent, sources)
	for r.size > maxRescued && len(r.recent) > 1 {
		r.size -= r.recent[0].size()
		r.keepOlder(r.recent[0])
		r.recent[0], r.recent = rescueSources{}, r.recent[1:]
	}
	return nil
}

// keepOlder passes over a rescue that had an export's rows, of which its position says nothing.
func (r *rescued) keepOlder(sources rescueSources) {
	var unsure []byte
	for packed := range slices.Chunk(sources.Rows, sourceBytes) {
		switch version := row.Version(binary.LittleEndian.Uint64(packed[8:])); {
		case version > sources.From.Highest:
			return
		case sources.UnsureFrom != 0 && version >= sources.UnsureFrom:
			unsure = append(unsure, packed...)
		default:
			sources.Newest = max(sources.Newest, version)
		}
	}
	sources.Rows = unsure
	r.olderSize, r.older = r.olderSize+sources.size(), append(r.older, sources)
	for r.olderSize > maxOlder {
		r.olderSize -= r.older[0].size()
		r.older[0], r.older = rescueSources{}, r.older[1:]
	}
}

// compareOlder reports whether a salvaged row is known to be newer, or no newer, than that of the older rescue that was given a version.
func (r *rescued) compareOlder(salvaged row.Row, from history.Position, rescue row.Version) (newer, older bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i, found := slices.BinarySearchFunc(r.older, rescue, func(s rescueSources, version row.Version) int { return cmp.Compare(s.Version, version) })
	if !found {
		return false, false
	}
	// As in of, that row must lie on the way to the salvaged one, with no override between.
	sources := r.older[i]
	shared := history.LastShared(from, sources.From)
	had := sources.newestOf(salvaged.Key)
	newer = had < salvaged.Version && salvaged.Version <= from.Highest && had.Era() == salvaged.Version.Era() && had <= shared
	return newer, !newer && sources.UnsureFrom != 0 && salvaged.Version <= shared
}

// note follows a publish that has taken effect.
func (r *rescued) note(version row.Version, p publish) {
	if !p.rescue {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := len(r.recent) - 1; last >= 0 && r.recent[last].JudgedAt == row.Version(p.After) {
		r.recent[last].Version = version
	}
}

func (r *rescued) save() []rescueSources {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.recent)
}

func (r *rescued) saveOlder() []rescueSources {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.older)
}

func (r *rescued) load(saved, older []rescueSources) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.older, r.olderSize = nil, 0
	for _, sources := range older {
		r.keepOlder(sources)
	}
	r.recent, r.size = saved, 0
	for _, sources := range saved {
		r.size += sources.size()
	}
}

// earlierRescue is how a row came back from the same history as a salvaged one. It is zero if none is known to have.
type earlierRescue struct {
	// at is the rescue's version, and source the row's in that history.
	at, source row.Version
}

// of returns the last rescue of each salvaged row whose source can be compared with it. It reads the whole record.
func (r *rescued) of(table row.Table, salvaged []row.Row, from history.Position) map[row.Key]earlierRescue {
	versions, earlier := make(map[row.Key]row.Version, len(salvaged)), map[row.Key]earlierRescue{}
	for _, s := range salvaged {
		versions[s.Key] = s.Version
	}
	for _, sources := range r.save() {
		if sources.Table != table || sources.Version == 0 {
			continue
		}
		shared := sync.OnceValue(func() row.Version { return history.LastShared(from, sources.From) })
		for packed := range slices.Chunk(sources.Rows, sourceBytes) {
			key, source := row.Key(binary.LittleEndian.Uint64(packed)), row.Version(binary.LittleEndian.Uint64(packed[8:]))
			version, asked := versions[key]
			// The older state must lie on the way to the newer, with no override between, which would have raised it unchanged.
			// A row from beyond its salvage's position is an export's, and may be of another history.
			if asked && version <= from.Highest && source <= sources.From.Highest && min(version, source) <= shared() && version.Era() == source.Era() {
				earlier[key] = earlierRescue{sources.Version, source}
			}
		}
	}
	return earlier
}
