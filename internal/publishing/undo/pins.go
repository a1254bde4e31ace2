package undo

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
)

// pinName is that of an empty file, and takes the fields of a Pin.
const pinName = "undo-pin-%d-%d-%s"

// Pin keeps a node's records from a restore point on, for a rollback that reads them, whatever their age and
// however full the disk is. It lasts through restarts, until Unpin. A node that has left a group hears of the rollback in no other way.
type Pin struct {
	// To is the restore point, in Unix seconds. ID and Release name the rollback.
	To      int64
	ID      uint64
	Release string
}

func (p Pin) fileName() string { return fmt.Sprintf(pinName, p.To, p.ID, p.Release) }

func parsePin(name string) (p Pin, isPin bool) {
	_, err := fmt.Sscanf(name, pinName, &p.To, &p.ID, &p.Release)
	return p, err == nil
}

// pins is a list that is replaced under mu, and read without it, so that no reader waits for the disk.
type pins struct {
	mu   sync.Mutex
	list atomic.Pointer[[]Pin]
}

// Pins returns the node's pins. The caller must not change them.
func (s *Store) Pins() []Pin {
	if list := s.pins.list.Load(); list != nil {
		return *list
	}
	return nil
}

// Pinned returns a group's log as a source for a rollback. Whatever that has once found outlasts a loss of power too.
func (s *Store) Pinned(group int, p Pin) Source {
	s.Pin(p)
	l := s.Log(group)
	return func(query Query) (Page, error) {
		page, err := l.Read(query)
		l.files.mu.Lock()
		defer l.files.mu.Unlock()
		s.noteFailure(l.files.sync())
		return page, err
	}
}

// Pin keeps whatever a later Read finds. It is safe to repeat.
func (s *Store) Pin(p Pin) {
	s.pins.mu.Lock()
	defer s.pins.mu.Unlock()
	if slices.Contains(s.Pins(), p) {
		return
	}
	s.addPin(p)
	file, err := s.folder.Create(p.fileName())
	if err == nil {
		err = errors.Join(file.Close(), s.folder.SyncFolder())
	}
	s.noteFailure(err)
}

func (s *Store) addPin(p Pin) { s.pins.list.Store(new(append(slices.Clone(s.Pins()), p))) }

// Unpin is for a pin whose rollback will read no more.
func (s *Store) Unpin(p Pin) {
	s.pins.mu.Lock()
	defer s.pins.mu.Unlock()
	s.pins.list.Store(new(slices.DeleteFunc(slices.Clone(s.Pins()), func(other Pin) bool { return other == p })))
	if err := s.folder.Remove(p.fileName()); !errors.Is(err, fs.ErrNotExist) {
		s.noteFailure(err)
	}
}
