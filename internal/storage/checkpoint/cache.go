package checkpoint

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/pinned"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// Copy is what a Cache needs of a replica's copy of a partition.
type Copy interface {
	Load(now time.Duration, from io.Reader) error
	Save(to io.Writer) (frontier row.Version, err error)
	Saved(frontier row.Version)
	Unsaved() (changedBytes, heldBytes int64)
	Ready(now time.Duration) error
	Logger
}

// Cache is the data folder of a relay or host, with a file for each partition.
// No promise rests on it. So damage costs a refill from peers, and a disk that
// cannot be written costs a warning, but neither stops the node. The exception is LoadMarks.
//
// While it runs, a relay calls SaveNext and WriteLogs, and a plain host calls RemoveOutdated. Both call SaveAll as they stop.
//
// Loads may run together. Saves must run one at a time, after the loads.
type Cache struct {
	folder disk.FS
	self   disk.Identity
	target time.Duration
	log    *slog.Logger
	lock   io.Closer

	signing sync.Mutex // guards the next two
	id      clusterid.ID
	// signed says that the folder has its owner's name and id. No rows are written before that.
	signed bool

	// known and seals are what the files of those names hold. Only their loads and saves use them.
	known     map[partition.CopyID]history.Claim
	seals     map[int]history.Seals
	addresses map[string]bool

	mu     sync.Mutex // guards the fields below, and each file's failure
	files  map[partition.CopyID]*file
	totals Totals
	// unsigned is why the folder's identity could not be written, until it is.
	unsigned error
}

type file struct {
	name   string
	copyID partition.CopyID
	copy   Copy
	schedule
	// failure is why the last save failed, if it did.
	failure error
	// withoutID says that the folder has an earlier file that was not loaded; see legacy.go.
	withoutID bool
	// removed says that RemoveOutdated has removed the file, or that it could not be read and was quarantined.
	removed bool
	// kept says that Keep was called since the last RemoveOutdated, which then leaves the file alone.
	kept bool
	// expendable says that the last RemoveOutdated would have removed the file, had that been out of date.
	expendable bool
	log        logging
	// resume opens the log from where the load ended. It is nil if the copy is not just what the disk holds.
	resume func() (*logWriter, error)
}

// Totals counts what a Cache has done.
type Totals struct{ Saves, FailedSaves, BytesWritten, Discarded uint64 }

// OpenCache acquires a folder. It fails only if the folder is in use or is another node's, or if a failing disk hides whose it is.
func OpenCache(folder disk.FS, self disk.Identity, target time.Duration, log *slog.Logger) (*Cache, error) {
	lock, err := folder.Lock()
	if err != nil {
		return nil, fmt.Errorf("data folder %s: %w", folder, err)
	}
	c := &Cache{folder: folder, self: self, target: target, log: log, lock: lock, files: map[partition.CopyID]*file{}}
	c.id, err = disk.ReadClusterID(folder, filePrefix)
	if errors.Is(err, disk.ErrUnknownCluster) {
		err = c.quarantine(err)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data folder %s: %w", folder, err), lock.Close())
	}
	err = c.sign()
	if errors.Is(err, disk.ErrForeign) {
		return nil, errors.Join(err, lock.Close())
	}
	if err := errors.Join(err, disk.RemoveUnfinished(folder)); err != nil {
		log.Warn("cannot write to the data folder; going on without it", "error", err)
	}
	return c, nil
}

// quarantine has the node start empty, without deleting rows that may be some cluster's last.
func (c *Cache) quarantine(cause error) error {
	c.log.Warn("set the data folder's rows aside; delete those files if other nodes hold them", "files", unknownPrefix+"*", "reason", cause)
	names, err := c.folder.List()
	for _, name := range names {
		if strings.HasPrefix(name, filePrefix) {
			err = errors.Join(err, c.folder.Rename(name, unknownPrefix+name))
		}
	}
	err = errors.Join(err, c.folder.SyncFolder())
	if err != nil {
		return err
	}
	return disk.RemoveClusterID(c.folder)
}

// ClusterID returns the id of the cluster whose rows the folder holds.
func (c *Cache) ClusterID() clusterid.ID {
	c.signing.Lock()
	defer c.signing.Unlock()
	return c.id
}

// SetClusterID writes the id that the node has taken. If the disk fails, each later save tries that again first.
func (c *Cache) SetClusterID(id clusterid.ID) {
	c.signing.Lock()
	c.id, c.signed = id, false
	c.signing.Unlock()
	if err := c.sign(); err != nil {
		c.log.Warn("cannot write to the data folder; going on without it", "error", err)
	}
}

// sign may replace a damaged identity, because each file's label keeps out
// the rows of another cluster, and those of another node are as good as any.
func (c *Cache) sign() error {
	c.signing.Lock()
	defer c.signing.Unlock()
	if c.signed {
		return nil
	}
	err := disk.Sign(c.folder, c.self)
	if errors.Is(err, disk.ErrDamaged) {
		c.discard(disk.IdentityFile, disk.ErrDamaged)
		err = disk.Sign(c.folder, c.self)
	}
	if err == nil {
		err = disk.WriteClusterID(c.folder, c.id)
	}
	c.signed = err == nil
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsigned = err
	return err
}

// Close unlocks the folder.
func (c *Cache) Close() error { return c.lock.Close() }

// held lists the file of each copy that is held now, in order of id.
func (c *Cache) held() []*file {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sortedFiles()
}

// sortedFiles lists the files in order of id. The caller has locked c.mu.
func (c *Cache) sortedFiles() []*file {
	return slices.SortedFunc(maps.Values(c.files), func(a, b *file) int { return a.copyID.Compare(b.copyID) })
}

// ErrLoadAbandoned is for a copy's Load or Replay to return if the node is stopping, and will save nothing. Its files are then left alone.
var ErrLoadAbandoned = errors.New("the load was abandoned")

// Load fills a copy from its checkpoint, if there is a whole one, and from that checkpoint's log.
func (c *Cache) Load(now time.Duration, copyID partition.CopyID, copy Copy) {
	f := &file{name: fileName(copyID), copyID: copyID, copy: copy, schedule: schedule{last: now}}
	f.withoutID = c.savedWithoutID(copyID)
	err := fs.ErrNotExist
	if !f.withoutID {
		err = ReadPartition(c.folder, c.self, c.ClusterID(), copyID, func(r io.Reader) error { return copy.Load(now, r) })
	}
	switch {
	case err == nil:
		c.replay(now, f)
	case errors.Is(err, ErrLoadAbandoned):
		return
	case Unreadable(err):
		c.keepUnreadable(f, err)
	case !errors.Is(err, fs.ErrNotExist):
		c.discard(f.name, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files[copyID] = f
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
	for _, f := range c.held() {
		if urgency := f.urgency(now, c.target, f.standing(now)); urgency > highest {
			next, highest = f, urgency
		}
	}
	if highest < 1 {
		return false
	}
	next.attempted(now)
	_ = c.quarantineIfWithoutID(next) // before its log is replaced; the save reports a failure
	c.beginLog(now, next)
	if c.save(next) {
		c.commitLog(next)
	} else {
		c.abandonLog(next)
	}
	return true
}

// diskFailed reports whether the last save failed through the disk's fault. One that was only too slow to keep its layer may succeed next time.
func (f *file) diskFailed() bool {
	return f.failure != nil && !errors.Is(f.failure, pinned.ErrTakenBack)
}

func (f *file) standing(now time.Duration) standing {
	s := standing{ready: f.copy.Ready(now) == nil}
	s.changed, s.held = f.copy.Unsaved()
	if f.failure != nil {
		s.changed = max(s.held, 1) // the file is as good as missing
	}
	f.log.describe(&s)
	s.logStopped = s.logStopped && !f.diskFailed() // no hurry mends a disk that fails
	s.logInterrupted = s.logInterrupted || f.copy.LogsPlainRows()
	return s
}

// RemoveOutdated takes the place of SaveNext on a node that writes no rows as it runs. It removes the
// files of the last stop once they are out of date. After a crash, those would take longer
// to load and correct than a fill takes, and until then they would keep deleted rows on the disk.
//
// It also lets the copies drop their tombstones. Those wait for a saved frontier only so that no
// checkpoint, written while rows change, misses a delete above the frontier that it claims. The
// checkpoint of the next stop will claim a frontier no lower than the present one.
func (c *Cache) RemoveOutdated(now time.Duration) {
	_ = c.sign() // Trouble reports a failure
	for _, f := range c.held() {
		f.copy.Saved(math.MaxUint64)
		changed, held := f.copy.Unsaved()
		f.expendable = !f.withoutID && !f.kept
		if !f.removed && f.expendable && f.outdated(now, c.target, changed, held) {
			c.remove(f)
		}
		f.kept = false
	}
}

func (c *Cache) remove(f *file) {
	c.removeLogs(f)
	err := c.folder.Remove(f.name)
	f.removed = err == nil || errors.Is(err, fs.ErrNotExist)
}

// SaveAll saves every partition that has changed, for a clean stop.
// If the node is killed meanwhile, each partition has its new file or the file that it had.
// But a file that RemoveOutdated may remove gives way to the new one, if the disk has no room for both.
func (c *Cache) SaveAll() {
	// The logs come first, since that is quick, and then nothing is lost if the checkpoints are cut short.
	for _, f := range c.held() {
		c.finishLog(f)
	}
	for _, f := range c.held() {
		changed, held := f.copy.Unsaved()
		if changed == 0 && f.failure == nil && !f.removed {
			continue
		}
		if free, err := c.folder.Free(); err == nil && free < held && f.expendable && !f.kept && !f.removed {
			c.remove(f)
		}
		if c.save(f) {
			c.removeLogs(f)
		}
	}
}

// save reports whether the checkpoint was written.
func (c *Cache) save(f *file) bool {
	written, err := c.write(f)
	if errors.Is(err, rowset.ErrDamaged) {
		return false // the disk is not at fault, and the copy is saved once it has repaired itself
	}
	if err != nil && f.failure == nil {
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
	return err == nil
}

func (c *Cache) write(f *file) (written uint64, err error) {
	id := c.ClusterID() // before signing, so that no file has an id that the folder lacks
	if err := cmp.Or(c.sign(), c.quarantineIfWithoutID(f)); err != nil {
		return 0, err
	}
	var frontier row.Version
	err = Write(c.folder, f.name, label(c.self, id, f.copyID), func(w io.Writer) (err error) {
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
	for _, f := range c.sortedFiles() {
		if f.failure != nil {
			return fmt.Errorf("cannot write checkpoints (%w): rows are still served, but a restart will be slow and tombstones are kept; free or replace the disk", f.failure)
		}
	}
	if c.unsigned != nil {
		return fmt.Errorf("cannot write checkpoints (%w): rows are still served, but a restart will be slow; free or replace the disk", c.unsigned)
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

func (w countingWriter) Write(copyID []byte) (int, error) {
	n, err := w.Writer.Write(copyID)
	*w.count += uint64(n)
	return n, err
}
