package group

// This file reads the members in the folder of a node that is not running, for when their groups cannot run again.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Stopped is a member as its node left it: a checkpoint, and the entries that go on from that.
type Stopped struct {
	Folder disk.FS

	group int
	log   *wal.Remains
	// saved is the checkpoint's, or the founding if the member has none yet.
	saved   position
	entries []wal.Entry
	last    position
	commit  uint64
	outline outline
}

// FindStopped returns a folder's member of a group, given the folder's log. It changes nothing in the folder.
// The error is fs.ErrNotExist if there is none that has rows, and disk.ErrDamaged if its checkpoint is unusable.
func FindStopped(folder disk.FS, log *wal.Remains, group int, isAfterRestart func(entry []byte) bool) (*Stopped, error) {
	var first bootstrap
	stored := log.Groups[group]
	if stored == nil {
		stored = &wal.Group{} // the log is damaged or missing, but a checkpoint is good by itself
	} else if err := json.Unmarshal(stored.Bootstrap, &first); err != nil {
		return nil, fmt.Errorf("the log's bootstrap is %w: %w", disk.ErrDamaged, err)
	} else if first.ID == 0 {
		return nil, fs.ErrNotExist
	}
	var header imageHeader
	name := checkpointName(group)
	err := checkpoint.Read(folder, name, name, func(r io.Reader) (err error) {
		header, err = readImageHeader(r)
		return err
	})
	if err == nil && first.ID != 0 && header.Member != first.ID && log.Damage == nil {
		err = fs.ErrNotExist // it is of a member that was given up
	}
	if errors.Is(err, fs.ErrNotExist) && first.Base == founding {
		header, err = imageHeader{Member: first.ID, At: founding}, nil
	} else if errors.Is(err, fs.ErrNotExist) && len(stored.Entries) > 0 {
		err = fmt.Errorf("%s is missing or %w", name, disk.ErrDamaged)
	}
	if err != nil {
		return nil, err
	}
	s := &Stopped{Folder: folder, group: group, log: log, saved: header.At, last: header.At, commit: header.At.Index, outline: header.outline()}
	if header.Member == first.ID {
		err = s.extend(stored, isAfterRestart)
	}
	return s, err
}

// extend takes the entries that follow the checkpoint.
func (s *Stopped) extend(stored *wal.Group, isAfterRestart func(entry []byte) bool) error {
	for _, e := range stored.Entries {
		switch {
		case e.Index == s.saved.Index && e.Term != s.saved.Term:
			return nil // a snapshot has replaced this log
		case e.Index <= s.saved.Index:
			continue
		case e.Index != s.last.Index+1:
			return fmt.Errorf("%s is %w, or older than the log needs", checkpointName(s.group), disk.ErrDamaged)
		}
		s.entries, s.last = append(s.entries, e), position{e.Term, e.Index}
		s.commit = max(s.commit, min(e.Index, stored.State.Commit))
		if err := s.outline.addStored(e, s.log.Read, isAfterRestart); err != nil {
			return err
		}
	}
	return nil
}

// addStored is member.extendOutline for a log that has no member.
func (o *outline) addStored(e wal.Entry, read func(wal.Entry) ([]byte, error), isAfterRestart func(entry []byte) bool) (err error) {
	var data []byte
	o.add(position{e.Term, e.Index}, e.Type, int(e.Length), func() []byte {
		data, err = read(e)
		return data
	})
	if len(data) > 0 {
		o.Runs[len(o.Runs)-1].AfterRestart = isAfterRestart(data)
	}
	return err
}

// covers reports whether a log has every entry of another that may have been acknowledged.
func (o outline) covers(other *excerpt) bool {
	holds, clash := o.judge(other)
	holdsAll, _ := o.judge(&excerpt{other.outline, other.Last})
	void, _ := o.judgeTail(other)
	return holds && !clash && (holdsAll || void != 0)
}

// Compare orders two members of a group as an election would. The greater has all that either has seen acknowledged, if it Covers the other.
func (s *Stopped) Compare(other *Stopped) int { return s.last.compare(other.last) }

// Covers reports whether the member has every entry of another's that may have been acknowledged.
func (s *Stopped) Covers(other *Stopped) bool {
	return s.outline.covers(other.outline.excerpt(other.commit))
}

// Load has a machine take the checkpoint, and returns the rest. The error is disk.ErrDamaged if the checkpoint is.
func (s *Stopped) Load(now time.Duration, machine Machine) (state QuarantinedState, err error) {
	if name := checkpointName(s.group); s.saved == founding {
		machine.Reset(now)
	} else if err := checkpoint.Read(s.Folder, name, name, func(r io.Reader) error {
		if _, err := readImageHeader(r); err != nil {
			return err
		}
		return machine.Load(now, r)
	}); err != nil {
		return state, err
	}
	state.Group = s.group
	for _, e := range s.entries {
		if e.Type != raftpb.EntryNormal || e.Length == 0 {
			continue
		}
		data, err := s.log.Read(e)
		if err != nil {
			return state, err
		}
		state.Entries = append(state.Entries, data)
	}
	return state, nil
}
