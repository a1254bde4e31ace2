package lineage

// Two futures share the tag of the run in which they part; see futures.go. So each version has a tag of its own too.
// There are too many to keep for as long as the runs. A member keeps those that a relay may yet show:
//
//   - The recent ones, which reach back further than it takes to suspend a relay.
//   - For each suspended relay, those that were recent at its suspension; see register.go.
//
// They are in the group's image, so neither a restart nor a relay's long absence hides a loss.
// Those of a suspension go only when that relay is back or removed, so the list of relays bounds them.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// recentSeconds is how many of the seconds that have versions are recent. A relay that falls silent is suspended within 20.
	// A new leader begins that wait again, so earlier versions stay recent until it has led for so many.
	recentSeconds = 48
	// fewestTags of the newest are kept in any case, for the seals of hosts whose relays have lost their folders.
	fewestTags = 1 << 15
	// mostRecentTags bounds their memory while no leader lasts, at 16 MiB. It is over 3 minutes of the busiest group.
	mostRecentTags = 1 << 20
	// savedTagBytes is what a tag takes in an image, rounded up.
	savedTagBytes = 7
)

// versionTags has the tags of some versions, in rising order.
type versionTags struct {
	list []taggedVersion
	// recentFrom is the first recent version, and secondsLed counts the present leader's seconds up to recentSeconds.
	recentFrom row.Version
	secondsLed int
	// trimAt is the length at which the list is next trimmed.
	trimAt int
}

type taggedVersion struct {
	version row.Version
	tag     halfTag
	sum     uint32
}

func newTaggedVersion(version row.Version, tag halfTag) taggedVersion {
	return taggedVersion{version, tag, uint32(history.Sum(0).With(uint64(version), uint64(tag)) >> 32)}
}

func (t taggedVersion) sound() bool { return t == newTaggedVersion(t.version, t.tag) }

// of takes a damaged tag for unknown, so that a flipped bit shows no loss.
func (v *versionTags) of(version row.Version) halfTag {
	at := len(v.list) - 1
	if at < 0 {
		return 0
	}
	if version < v.list[at].version {
		at, _ = slices.BinarySearchFunc(v.list[:at], version, func(t taggedVersion, version row.Version) int { return cmp.Compare(t.version, version) })
	}
	if found := v.list[at]; found.version == version && found.sound() {
		return found.tag
	}
	return 0
}

// lacks reports whether a version's tag is gone, and no flipped bit can have hidden it.
func (v *versionTags) lacks(version row.Version) bool {
	return v.of(version) == 0 && !slices.ContainsFunc(v.list, func(t taggedVersion) bool { return !t.sound() })
}

// trimIfDue forgets the tags that no relay can need. It goes through the list only once that has grown by a quarter.
func (v *versionTags) trimIfDue(relays register) {
	if len(v.list) < max(v.trimAt, fewestTags+fewestTags/4) {
		return
	}
	var silences []Registration
	for _, entry := range relays {
		// A relay that has been recalled may have lost its folder, and its hosts then show their seals a little later.
		if !entry.State.MayBeFed() || entry.SilentTo != 0 && entry.Recall >= v.recentFrom {
			silences = append(silences, entry)
		}
	}
	slices.SortFunc(silences, func(a, b Registration) int { return cmp.Compare(a.SilentFrom, b.SilentFrom) })
	keepFrom := min(v.recentFrom, v.list[len(v.list)-fewestTags].version)
	if len(v.list) > mostRecentTags {
		keepFrom = max(keepFrom, v.list[len(v.list)-mostRecentTags].version)
	}
	v.list = slices.DeleteFunc(v.list, func(t taggedVersion) bool {
		for len(silences) > 0 && silences[0].SilentTo < t.version {
			silences = silences[1:]
		}
		return t.version < keepFrom && (len(silences) == 0 || t.version < silences[0].SilentFrom)
	})
	v.trimAt = len(v.list) + len(v.list)/4
}

// TagBytes returns about how much of an image the versions' tags take. Nothing can compute them again, so a node keeps room for them as for rows.
func (l *Refusals) TagBytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return savedTagBytes * int64(len(l.past.tags.list))
}

// encode gives each sound tag in 4 bytes, after its version less the one before as a varint.
func (v *versionTags) encode() []byte {
	encoded := make([]byte, 0, 5*len(v.list))
	var previous row.Version
	for _, t := range v.list {
		if t.sound() {
			encoded = binary.AppendUvarint(encoded, uint64(t.version-previous))
			encoded = binary.LittleEndian.AppendUint32(encoded, uint32(t.tag))
			previous = t.version
		}
	}
	return encoded
}

func decodeTags(encoded []byte) (list []taggedVersion) {
	var version row.Version
	for {
		step, size := binary.Uvarint(encoded)
		if size <= 0 || len(encoded) < size+4 {
			return list
		}
		version += row.Version(step)
		list = append(list, newTaggedVersion(version, halfTag(binary.LittleEndian.Uint32(encoded[size:]))))
		encoded = encoded[size+4:]
	}
}
