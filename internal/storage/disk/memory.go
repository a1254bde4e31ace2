package disk

import (
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// Operation is a kind of change to a folder.
type Operation string

// The operations that Memory can be made to fail.
const (
	Create     Operation = "create"
	Write      Operation = "write"
	Truncate   Operation = "truncate"
	Sync       Operation = "sync"
	Rename     Operation = "rename"
	Remove     Operation = "remove"
	SyncFolder Operation = "sync folder"
)

// Memory is an FS that keeps no more promises than the interface makes.
// It is deterministic: all chance comes from the caller.
type Memory struct {
	mu    sync.Mutex
	names map[string]*contents
	// durable is names as of the last SyncFolder, and pending the changes since.
	durable  map[string]*contents
	pending  []relink
	capacity int64
	fault    func(Operation, string) error
	locked   bool
}

// relink is an atomic change of names: file stops being from, and becomes to.
// Either name may be empty.
type relink struct {
	file     *contents
	from, to string
}

func (r relink) apply(names map[string]*contents) {
	if names[r.from] == r.file {
		delete(names, r.from)
	}
	if r.to != "" {
		names[r.to] = r.file
	}
}

// NewMemory returns an empty folder of unlimited size.
func NewMemory() *Memory {
	return &Memory{names: map[string]*contents{}, durable: map[string]*contents{}, capacity: math.MaxInt64}
}

// Crash returns the folder as it might be after a loss of power now: all that
// was synced, and a random share of the sectors and names that were not.
// The receiver is not changed, so its users cannot reach the result.
func (m *Memory) Crash(random *rand.Rand) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	share := min(max(1.5*random.Float64()-0.25, 0), 1) // none and all are likely too
	survives := func() bool { return random.Float64() < share }
	names := maps.Clone(m.durable)
	for _, change := range m.pending {
		if survives() {
			change.apply(names)
		}
	}
	return m.copyOf(names, func(file *contents) []byte { return file.afterCrash(survives) })
}

// Clone returns a copy of all that was written, as a backup would hold it.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.copyOf(m.names, func(file *contents) []byte { return slices.Clone(file.cached) })
}

func (m *Memory) copyOf(names map[string]*contents, read func(*contents) []byte) *Memory {
	copied := NewMemory()
	copied.capacity = m.capacity
	for _, name := range slices.Sorted(maps.Keys(names)) {
		data := read(names[name])
		copied.names[name] = &contents{cached: data, stored: slices.Clone(data)}
	}
	copied.durable = maps.Clone(copied.names)
	return copied
}

// FlipBit damages a file at the given bit, modulo its length. It reports
// false if the file is missing or empty.
func (m *Memory) FlipBit(name string, bit uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	file := m.names[name]
	if file == nil || len(file.cached) == 0 {
		return false
	}
	offset := int(bit / 8 % uint64(len(file.cached)))
	file.cached[offset] ^= 1 << (bit % 8)
	if offset < len(file.stored) {
		file.stored[offset] ^= 1 << (bit % 8)
	}
	return true
}

// SetCapacity limits the sum of the files' sizes. A write past it is cut short
// and fails with ENOSPC.
func (m *Memory) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Inject has fault called before each change, which fails if it returns an
// error. It may call Crash. Nil ends the injection.
func (m *Memory) Inject(fault func(operation Operation, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// injected asks for a fault. The mutex must not be held.
func (m *Memory) injected(operation Operation, name string) error {
	m.mu.Lock()
	fault := m.fault
	m.mu.Unlock()
	if fault == nil {
		return nil
	}
	return fault(operation, name)
}

// change runs apply under the mutex, unless a fault is injected.
func (m *Memory) change(operation Operation, name string, apply func() error) error {
	err := m.injected(operation, name)
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		err = apply()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: name, Err: err}
	}
	return nil
}

func (m *Memory) relinkLocked(change relink) error {
	if change.file == nil {
		return fs.ErrNotExist
	}
	change.apply(m.names)
	m.pending = append(m.pending, change)
	return nil
}

// Free implements FS.
func (m *Memory) Free() (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.freeLocked(), nil
}

func (m *Memory) freeLocked() int64 {
	free := m.capacity
	for _, file := range m.names {
		free -= int64(len(file.cached))
	}
	return max(free, 0)
}

// Create implements FS.
func (m *Memory) Create(name string) (File, error) {
	opened := &memoryFile{folder: m, name: name}
	err := m.change(Create, name, func() error {
		opened.contents = m.names[name]
		if opened.contents != nil {
			opened.resize(0)
			return nil
		}
		opened.contents = &contents{}
		return m.relinkLocked(relink{file: opened.contents, to: name})
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// Open implements FS.
func (m *Memory) Open(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.names[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &memoryFile{folder: m, name: name, contents: m.names[name]}, nil
}

// Rename implements FS.
func (m *Memory) Rename(oldName, newName string) error {
	return m.change(Rename, oldName, func() error { return m.relinkLocked(relink{m.names[oldName], oldName, newName}) })
}

// Remove implements FS.
func (m *Memory) Remove(name string) error {
	return m.change(Remove, name, func() error { return m.relinkLocked(relink{file: m.names[name], from: name}) })
}

// List implements FS.
func (m *Memory) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.names)), nil
}

// SyncFolder implements FS.
func (m *Memory) SyncFolder() error {
	return m.change(SyncFolder, "", func() error {
		m.durable, m.pending = maps.Clone(m.names), nil
		return nil
	})
}

// Lock implements FS.
func (m *Memory) Lock() (io.Closer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.locked {
		return nil, ErrLocked
	}
	m.locked = true
	return memoryLock{m}, nil
}

func (m *Memory) String() string { return "(in memory)" }

type memoryLock struct{ folder *Memory }

func (l memoryLock) Close() error {
	l.folder.mu.Lock()
	defer l.folder.mu.Unlock()
	l.folder.locked = false
	return nil
}
