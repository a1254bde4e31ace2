package group

// Checkpoints and snapshots are a node's *bulk* work. One of a large group would fill the disk's queue for seconds, ahead of
// the log's next write. So it is always written in pieces, and while the node gives way (giveway.go) it pauses between them.

import (
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	// A file is synced after each piece, which is half a burst of its rate, within these bounds.
	leastPieceBytes, mostPieceBytes = 512 << 10, 8 << 20
	// leastBulkRate keeps a snapshot's connection from timing out.
	leastBulkRate = 512 << 10
	// Past lateCycles times its usual growth, the log may no longer grow faster than its checkpoints.
	lateCycles = overdueFactor / 2
	// A member is taken to be needed unless a leader has said otherwise within sparedFor.
	sparedFor = time.Second
)

// bulk is shared with the lanes.
type bulk struct {
	// rate is in bytes a second, for all jobs together. Zero is no limit.
	rate, jobs atomic.Int64
}

// bulkRate keeps the log bounded: a cycle ends before the log has grown by three times the rows' size, or has taken the disk's room.
func (n *Node) bulkRate() int64 {
	w := &n.giveWay
	if w.rate == 0 || n.cycles.urgent || n.shortOfRoom() {
		return 0
	}
	perLoggedByte := 1.0 / 3
	if n.cycles.grown >= lateCycles*n.cycleBytes() {
		perLoggedByte = 1
	}
	needed, _ := n.Room()
	room := n.cycles.free - n.cycles.unwritten - needed
	perLoggedByte = max(perLoggedByte, float64(n.cycles.toSave)/float64(room+1))
	return max(2*int64(w.rate), int64(min(perLoggedByte*w.logRate, mostRate)), leastBulkRate)
}

// hurryIfAwaited lifts the limit from a snapshot that the group may be waiting for, and from a checkpoint that holds up that or a reload.
func (m *member) hurryIfAwaited(now time.Duration) {
	lacksSnapshot := m.phase == fetching || m.offeredAt != 0 && now-m.offeredAt < sparedFor
	isDamaged := m.foundDamagedAt != 0 && now-m.foundDamagedAt < sparedFor
	m.isHurried.Store(lacksSnapshot && now-m.sparedAt > sparedFor || isDamaged)
}

// bulkJob is one checkpoint or snapshot. Its methods run on a lane.
type bulkJob struct {
	member *member
	// unpaced is the bytes since the last pause.
	unpaced int
}

// inBulk runs work on a lane, with a folder whose files keep to the node's rate.
func (m *member) inBulk(work func(folder disk.FS) error) error {
	m.node.bulk.jobs.Add(1)
	defer m.node.bulk.jobs.Add(-1)
	return work(bulkFolder{m.node.options.Folder, &bulkJob{member: m}})
}

// rate is this job's part, or zero for no limit.
func (j *bulkJob) rate() int64 {
	if j.member.isHurried.Load() {
		return 0
	}
	b := &j.member.node.bulk
	return b.rate.Load() / max(b.jobs.Load(), 1)
}

// pieceBytes begins small, since a rate that nothing has been using may be far more than the disk takes.
func (j *bulkJob) pieceBytes(written int) int {
	rate := j.rate()
	if rate == 0 {
		return mostPieceBytes
	}
	return min(max(min(bytesIn(burst/2, int(rate)), written/8), leastPieceBytes), mostPieceBytes)
}

func (j *bulkJob) pace(bytes int) error {
	if j.unpaced += bytes; j.unpaced < leastPieceBytes/4 {
		return nil
	}
	rate, owed := j.rate(), j.unpaced
	if j.unpaced = 0; rate == 0 {
		return nil
	}
	return j.member.node.options.World.Pause(time.Duration(owed) * time.Second / time.Duration(rate))
}

type bulkFolder struct {
	disk.FS
	job *bulkJob
}

func (f bulkFolder) Create(name string) (disk.File, error) { return f.job.wrap(f.FS.Create(name)) }
func (f bulkFolder) Open(name string) (disk.File, error)   { return f.job.wrap(f.FS.Open(name)) }

func (j *bulkJob) wrap(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return &bulkFile{File: file, job: j}, nil
}

type bulkFile struct {
	disk.File
	job               *bulkJob
	written, unsynced int
}

// Read is paced since loading a snapshot takes a core.
func (f *bulkFile) Read(into []byte) (int, error) {
	n, err := f.File.Read(into)
	if err == nil {
		err = f.job.pace(n / loadsPerWrite)
	}
	return n, err
}

// loadsPerWrite bytes that are loaded count as one that is written.
const loadsPerWrite = 4

func (f *bulkFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	f.written, f.unsynced = f.written+n, f.unsynced+n
	if err == nil && f.unsynced >= f.job.pieceBytes(f.written) {
		f.unsynced, err = 0, f.File.Sync()
	}
	if err == nil {
		err = f.job.pace(n)
	}
	return n, err
}
