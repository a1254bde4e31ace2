package checkpoint

// The operator answers for a whole folder "set-aside-N" at once, and the right answer for an old loss is wrong for a new one.
// So a folder takes a partition only if no override lies between that and the partitions which it has.
//
// Within a group, eras show that. Each group counts its own eras, so between groups only the versions' times can.
// A wrong clock may thus spread one loss over several folders, which a salvage takes together.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// A folder's notes are "state-COPY-TERM-HIGHEST-FRONTIER" for each partition, and at most one "ended-OVERRIDE".
const (
	statePrefix = "state-"
	endedPrefix = "ended-"
)

// keptState is what the name of a partition's note says.
type keptState struct {
	partition partition.ID
	highest   row.Version
}

func parseState(note string) (_ keptState, ok bool) {
	fields := strings.Split(note, "-")
	if !strings.HasPrefix(note, statePrefix) || len(fields) < 5 {
		return keptState{}, false
	}
	id, badID := strconv.Atoi(fields[1])
	highest, badVersion := strconv.ParseUint(fields[len(fields)-2], 10, 64)
	return keptState{partition.ID(id), row.Version(highest)}, badID == nil && badVersion == nil
}

// loss is what one folder holds.
type loss struct {
	states []keptState
	// overrides has those that the node has followed, and the one that the folder has noted, if ended.
	overrides []row.Version
	ended     bool
}

// lossIn reads the names of a folder's files.
func lossIn(names []string, overrides []row.Version) loss {
	l := loss{overrides: slices.Clone(overrides)}
	for _, name := range names {
		if state, ok := parseState(name); ok {
			l.states = append(l.states, state)
		} else if text, found := strings.CutPrefix(name, endedPrefix); found {
			if override, err := strconv.ParseUint(text, 10, 64); err == nil {
				l.overrides, l.ended = append(l.overrides, row.Version(override)), true
			}
		}
	}
	return l
}

// oneCommand is how far apart the overrides of one command are taken to be. Each group's leader gives its own a version.
const oneCommand = time.Minute

// isAfter reports whether an override came after a state with this highest version. An idle group's highest version is that of its
// last override. The overrides by which the same command took other groups to that era may be a little later, but do not count.
func isAfter(override, highest row.Version) bool {
	lead := override.Time().Sub(highest.Time())
	return lead > 0 && (override.Era() != highest.Era() || lead > oneCommand)
}

// includes reports whether the state that a note would name is of this loss.
func (l loss) includes(note string, groups int) bool {
	next, _ := parseState(note)
	return !slices.ContainsFunc(l.states, func(kept keptState) bool {
		if kept.partition.Group(groups) == next.partition.Group(groups) {
			return kept.highest.Era() != next.highest.Era()
		}
		return slices.ContainsFunc(l.overrides, func(override row.Version) bool {
			return isAfter(override, kept.highest) != isAfter(override, next.highest)
		})
	})
}

// noteEnd records the first known override that came after all of a folder's rows. A copy forgets one when it follows
// the next, and by then it has come past this folder with the rows that the next one loses.
func (l loss) noteEnd(folder disk.FS) error {
	later := slices.DeleteFunc(slices.Clone(l.overrides), func(override row.Version) bool {
		return slices.ContainsFunc(l.states, func(kept keptState) bool { return !isAfter(override, kept.highest) })
	})
	if l.ended || len(later) == 0 {
		return nil
	}
	first := slices.MinFunc(later, func(a, b row.Version) int { return a.Time().Compare(b.Time()) })
	return disk.WriteNote(folder, fmt.Sprint(endedPrefix, uint64(first)), "The name of this file says which override came after the rows that were set aside here.")
}
