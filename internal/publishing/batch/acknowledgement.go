package batch

import (
	"errors"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// ErrAcknowledgementDamaged says that the rows are published, but that their versions are not known.
var ErrAcknowledgementDamaged = errors.New("the versions of published rows were damaged in memory: publish them again, and if it recurs check this machine's memory")

// Refused stands in an answer for the version of a new row that the origin had no room for.
const Refused = 0

// AcknowledgementChecksum returns the checksum that a leader's answer should have.
func AcknowledgementChecksum(answer *freshetv1.PublishToGroupResponse) uint64 {
	words := []uint64{answer.Version, answer.Sequence}
	for _, position := range answer.Unchanged {
		words = append(words, uint64(position))
	}
	return hashWords(append(words, answer.UnchangedVersions...)) + answer.Now.GetClock() + answer.Now.GetMilliseconds()
}

// AcknowledgementIntact reports whether a leader's answer passes its checksum.
func AcknowledgementIntact(answer *freshetv1.PublishToGroupResponse) bool {
	return answer.Checksum == AcknowledgementChecksum(answer)
}

// VersionsChecksum returns the checksum of a PublishResponse with those versions.
func VersionsChecksum(versions []uint64) uint64 { return hashWords(versions) }

// PlaceVersions copies the versions in a leader's answer to p into those of the whole batch, and only then checks the answer.
// After an error p's rows have no versions.
func (p Part) PlaceVersions(versions []uint64, answer *freshetv1.PublishToGroupResponse) error {
	isNoRow := func(position uint32) bool { return uint64(position) >= uint64(len(p.Rows)) }
	if len(answer.Unchanged) != len(answer.UnchangedVersions) || slices.ContainsFunc(answer.Unchanged, isNoRow) {
		return errors.New("the origin's answer does not fit the rows that were sent")
	}
	for _, place := range p.Rows {
		versions[place] = answer.Version
	}
	for i, position := range answer.Unchanged {
		versions[p.Rows[position]] = answer.UnchangedVersions[i]
	}
	if !AcknowledgementIntact(answer) {
		for _, place := range p.Rows {
			versions[place] = 0
		}
		return ErrAcknowledgementDamaged
	}
	return nil
}
