package history

// A resume is an operator's word that a group's log lacks nothing. If that is wrong, a host that has lost its folder may have
// served higher versions than the log has. So a resume takes a version of a new era, and clients are shown that
// version in place of any lower one. It is true as any other is: the row had those bytes as of that version.
//
// Unlike an override, a resume covers no lost version, so a copy that is ahead still stops the group.
// And it changes no stored row, so nothing is compared or sent, and salvages and rollbacks see the versions that publishes took.

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Resumes has the version of each of a log's resumes, in rising order. It is a value: no method changes it.
type Resumes []Thrice[row.Version]

// ResumesOf is the inverse of Resumes.Words.
func ResumesOf(words []uint64) (r Resumes) {
	for _, word := range words {
		r = append(r, Keep(row.Version(word)))
	}
	return r
}

// Words returns the versions as they are sent and stored.
func (r Resumes) Words() (words []uint64) {
	for _, resume := range r {
		words = append(words, uint64(resume.Get()))
	}
	return words
}

// With returns the list with one more resume.
func (r Resumes) With(version row.Version) Resumes { return append(slices.Clip(r), Keep(version)) }

// Floor returns the lowest version that a copy with some frontier may show a client: that of the last resume which it has passed.
func (r Resumes) Floor(frontier row.Version) row.Version {
	for i := len(r) - 1; i >= 0; i-- {
		if resume := r[i].Get(); resume <= frontier {
			return resume
		}
	}
	return 0
}

// withThoseBefore adds another log's resumes from before an override. A copy that is on its way from
// a lost log to that override still has its old rows, and must go on showing them as it did.
func (r Resumes) withThoseBefore(override row.Version, others Resumes) Resumes {
	words := r.Words()
	for _, resume := range others {
		if resume.Get() < override {
			words = append(words, uint64(resume.Get()))
		}
	}
	slices.Sort(words)
	return ResumesOf(slices.Compact(words))
}

// EraAt returns the era in which a log that has reached newest dated some time. It does not look back past an override.
func (h History) EraAt(at time.Time, newest row.Version) uint64 {
	era := newest.Era()
	for _, kept := range slices.Backward(h.Resumes) {
		if resume := kept.Get(); resume.Era() == era && resume > h.Restamped && at.Unix() <= resume.Time().Unix() {
			era--
		}
	}
	return era
}
