package partition

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Release numbers one training run of a model. Every release has the same partitions, on the same nodes.
type Release uint32

// FirstRelease is that of every copy: the catalog's releases are tables within the same copies.
// Messages, files and texts leave its number out.
// Code that relies on there being no other release names this constant, so that a search finds it.
const FirstRelease Release = 0

// CopyID names a copy: the rows of one release in one partition.
//
// Use it for what each copy has of its own, such as rows, a frontier, sessions and a checkpoint.
// Use [ID] for what depends only on where rows live, such as groups, shards, relays and routes.
type CopyID struct {
	Release   Release
	Partition ID
}

// Copy names the release's copy of a partition.
func (r Release) Copy(p ID) CopyID { return CopyID{Release: r, Partition: p} }

// Copies names the release's copy of each partition, in the same order.
func (r Release) Copies(partitions []ID) []CopyID {
	ids := make([]CopyID, len(partitions))
	for i, p := range partitions {
		ids[i] = r.Copy(p)
	}
	return ids
}

// CopyOf names the copy that has a key's row in a release.
func (s Shape) CopyOf(release Release, key row.Key) CopyID {
	return release.Copy(Of(key, s.Partitions))
}

// Group returns which of the origin's Raft groups orders the copy's changes. Releases share the groups.
func (id CopyID) Group(groups int) int { return id.Partition.Group(groups) }

// Compare orders copies by release, and then by partition.
func (id CopyID) Compare(other CopyID) int {
	return cmp.Or(cmp.Compare(id.Release, other.Release), cmp.Compare(id.Partition, other.Partition))
}

const releaseSeparator = " of release "

// String returns what follows the word "partition" in a text: "7" in the first release, or "7 of release 2".
// Checkpoints' labels and the keys of stored JSON contain it, so it must not change.
func (id CopyID) String() string {
	if id.Release == FirstRelease {
		return fmt.Sprint(id.Partition)
	}
	return fmt.Sprint(id.Partition, releaseSeparator, id.Release)
}

// MarshalText returns the same as String. It lets a CopyID be a key in JSON.
func (id CopyID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *CopyID) UnmarshalText(text []byte) error {
	partitionText, releaseText, hasRelease := strings.Cut(string(text), releaseSeparator)
	p, err := strconv.ParseUint(partitionText, 10, 32)
	release := uint64(FirstRelease)
	if err == nil && hasRelease {
		release, err = strconv.ParseUint(releaseText, 10, 32)
	}
	if err != nil {
		return fmt.Errorf("%q does not name a copy: %w", text, err)
	}
	*id = Release(release).Copy(ID(p))
	return nil
}
