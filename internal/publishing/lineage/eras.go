package lineage

// Each resume and each override begins an era, and versions have room for none after row.LastEra. One rule keeps them
// from wrapping around: nothing begins an era unless so many are left as its kind must spare.

import (
	"errors"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Reserve is how many eras must be left after some step has begun one.
type Reserve uint64

const (
	// ForResume leaves the last eras to overrides, without which a group might never go on.
	ForResume Reserve = 100
	// ForOverride is for those that are already on their way into the log, each of which may skip some.
	// An override changes the membership before its entry is applied, so it must be refused before it begins.
	ForOverride Reserve = 50
	// ForEntry is none: a logged entry may take the very last.
	ForEntry Reserve = 0
)

var (
	errNoEraToResume = errors.New("its versions have no room for another resume: run `freshet override --accept-data-loss`, " +
		"and then move to a new cluster with `freshet export` and `freshet import`")
	errNoEra = errors.New("its versions have no room for another override or resume: " +
		"move to a new cluster with `freshet export` or `freshet salvage`, and `freshet import`")
)

// CheckRoom fails unless a log that has reached a version may begin another era.
func (r Reserve) CheckRoom(newest row.Version) error {
	switch {
	case newest.Era()+uint64(r) < row.LastEra:
		return nil
	case r == ForResume && ForOverride.CheckRoom(newest) == nil:
		return errNoEraToResume
	}
	return errNoEra
}
