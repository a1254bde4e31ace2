package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Copy is what a Cache needs of a replica's copy of a partition.
type Copy interface {
	Load(now time.Duration, from io.Reader) error
	Save(to io.Writer) (frontier row.Version, err error)
	Saved(frontier row.Version)
	Unsaved() (changedBytes, heldBytes int64)
	Ready(now time.Duration) error
}

// Cache is the data folder of a relay or host: a file for each partition,
// rewritten in turn. No promise rests on it. So damage costs a refill from
// peers, and a disk that cannot be written costs a warning, but neither stops the node.
//
// Loads may run together. Saves must run one at a time, after the loads.
type Cache struct {
	folder disk.FS
	self   disk.Identity
	target time.Duration
	log    *slog.Logger
	lock   io.Closer
	signed bool

	mu     sync.Mutex // guards the fields below, and each file's failure
	files  []*file    // by partition; nil where none is held
	totals Totals
}

type file struct {
	name, label string
	copy        Copy
	schedule
	// failure is why the last save failed, if it did.
	failure error
}

// Totals counts what a Cache has done.
type Totals struct{ Saves, FailedSaves, BytesWritten, Discarded uint64 }

// OpenCache claims a folder. It fails only if the folder is in use or is another node's.
func OpenCache(folder disk.FS, self disk.Identity, target time.Duration, log *slog.Logger) (*Cache, error) {
	lock, err := folder.Lock()
	if err != nil {
		return nil, fmt.Errorf("data folder %s: %w", folder, err)
	}
	c := &Cache{folder: folder, self: self, target: target, log: log, lock: lock, files: make([]*file, self.Partitions)}
	if err = c.sign(); errors.Is(err, disk.ErrForeign) {
		return nil, errors.Join(err, lock.Close())
	}
	if err := errors.Join(err, disk.RemoveUnfinished(folder)); err != nil {
		log.Warn("cannot write to the data folder; going on without it", "error", err)
	}
	return c, nil
}

// sign may replace a damaged identity, because each file's label keeps out
// the rows of another cluster, and those of another node are as good as any.
func (c *Cache) sign() error {
	err := disk.Sign(c.folder, c.self)
	if errors.Is(err, disk.ErrDamaged) {
		c.discard(disk.IdentityFile, disk.ErrDamaged)
		err = disk.Sign(c.folder, c.self)
	}
	c.signed = err == nil
	return err
}

// Close unlocks the folder.
func (c *Cache) Close() error { return c.lock.Close() }

// Load fills a copy from its file, if there is a whole one, and keeps it saved from now on.
func (c *Cache) Load(now time.Duration, p partition.ID, copy Copy) {
	f := &file{
		name:     fmt.Sprintf("partition-%04d", p),
		label:    fmt.Sprintf("%s: partition %d of %d in %d groups", c.self.Cluster, p, c.self.Partitions, c.self.Groups),
		copy:     copy,
		schedule: schedule{last: now},
	}
	err := Read(c.folder, f.name, f.label, func(r io.Reader) error { return copy.Load(now, r) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.discard(f.name, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files[p] = f
}

func (c *Cache) discard(name string, cause error) {
	c.log.Warn("discarded a damaged file; it will be made anew", "file", name, "error", cause)
	_ = c.folder.Remove(name) // only to free space: a save replaces it anyway
	c.mu.Lock()
	defer c.mu.Unlock()
	c.totals.Discarded++
}

// SaveNext saves the partition that is most due. It reports whether any was.
func (c *Cache) SaveNext(now time.Duration) bool {
	var next *file
	highest := 0.0
	for _, f := range c.files {
		if f == nil {
			continue
		}
		changed, held := f.copy.Unsaved()
		if f.failure != nil {
			changed = max(held, 1) // the file is as good as missing
		}
		if urgency := f.urgency(now, c.target, changed, held, f.copy.Ready(now) == nil); urgency > highest {
			next, highest = f, urgency
		}
	}
	if highest < 1 {
		return false
	}
	next.attempted(now)
	c.save(next)
	return true
}

// SaveAll saves every partition that has changed, for a clean stop.
func (c *Cache) SaveAll() {
	for _, f := range c.files {
		if f == nil {
			continue
		}
		if changed, _ := f.copy.Unsaved(); changed > 0 || f.failure != nil {
			c.save(f)
		}
	}
}

func (c *Cache) save(f *file) {
	written, err := c.write(f)
	if err != nil && c.Trouble() == nil {
		c.log.Error("cannot write a checkpoint; serving goes on from memory", "file", f.name, "error", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f.failure = err
	c.totals.BytesWritten += written
	if err == nil {
		c.totals.Saves++
	} else {
		c.totals.FailedSaves++
	}
}

func (c *Cache) write(f *file) (written uint64, err error) {
	if !c.signed {
		if err := c.sign(); err != nil {
			return 0, err
		}
	}
	var frontier row.Version
	err = Write(c.folder, f.name, f.label, func(w io.Writer) (err error) {
		frontier, err = f.copy.Save(countingWriter{w, &written})
		return err
	})
	if err == nil {
		f.copy.Saved(frontier)
	}
	return written, err
}

// Trouble returns why some partition could not be saved, until it is.
func (c *Cache) Trouble() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.files {
		if f != nil && f.failure != nil {
			return fmt.Errorf("cannot write checkpoints (%w): rows are still served, but a restart will be slow and tombstones are kept; free or replace the disk", f.failure)
		}
	}
	return nil
}

// Totals returns the counts so far.
func (c *Cache) Totals() Totals {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.totals
}

type countingWriter struct {
	io.Writer
	count *uint64
}

func (w countingWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	*w.count += uint64(n)
	return n, err
}
