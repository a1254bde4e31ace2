// Package group runs one origin node's part in the Raft groups.
//
// It is the protocol alone, with no socket, goroutine or clock. A [Node] is told
// the time and what arrives, and hands slow work to a [World]; a process and the
// simulation differ only in that World.
//
// A group has three seats, which its membership gives to nodes. A node fills its seat with a
// member: one Raft id, and its log. lifecycle.go has its states. drive.go carries out what Raft asks of it, apply.go hands
// what is committed to a [Machine], and election.go and leadership.go settle who leads. Consensus is go.etcd.io/raft's. Around it:
//
//   - rejoin.go: no disk is trusted, so after any start a member counts in no quorum
//     until others have told it what it may have forgotten.
//   - seats.go: a member that has lost entries gives its seat to a new id.
//   - move.go: a healthy member passes its seat to another node, which first gets a copy.
//   - proof.go, terms.go: a member follows only a leader that has proved to hold its committed entries.
//   - sums.go: nor does it take or count an entry of another future of the same term.
//   - jump.go: a leader that may have been rolled back gives its term a new id.
//   - override.go, record.go: an operator's word to go on without some members is recorded in the log.
//   - quarantine.go: a member that was left out keeps its rows.
//   - restart.go: so does one whose last entries a restore may have lost.
//   - orphan.go: and one whose log no checkpoint leads up to.
//   - stopped.go: the members of a node that cannot run again can be read.
//   - checked.go: a group that has stood still may have been restored, until something outside it says otherwise.
//   - confirm.go: confirmations of leadership, and the lease that rests on them.
//   - fitness.go: a node that has found itself sick gives up the groups that it leads.
//   - crowd.go: nodes that a crowd of trainers has slowed down keep their leaders.
//   - full.go: a leader knows whether any member is short of memory.
//   - compare.go: a member whose rows differ from the other two's gives them up.
//   - reload.go: a member whose memory has damaged its rows loads them from its disk again.
//   - stream.go, reads.go: appends wait until their entries have been read from the disk, on a lane.
//   - need.go, giveway.go, bulk.go: a slow node first serves the groups that need it for a quorum.
//   - checkpoint.go, snapshot.go: cutting the log, and catching up without it.
//
// A group survives the loss or rollback of any one disk at a time, on top of any
// number of crashes, pauses and cuts.
package group

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// TickEvery is how often Node.Tick must be called.
const TickEvery = 50 * time.Millisecond

var (
	// ErrNotLeader says to try the group's leader. A proposal that fails with it may still commit.
	ErrNotLeader = errors.New("this node does not lead the group")
	// ErrBusy says that a proposal was not taken, and may be a little later.
	ErrBusy = errors.New("the group is taking no more for now")
	// ErrMemory is how an Image says that it was not saved because its machine is Damaged.
	ErrMemory = errors.New("the state in memory is damaged")
)

// FilePrefixes begin the names of the files in which a node keeps its groups.
var FilePrefixes = []string{wal.SegmentPrefix, checkpointPrefix}

// Options describes a node.
type Options struct {
	Name string
	// Nodes names all origin nodes. Its order places the groups when they are
	// founded; from then on each group's membership does.
	Nodes []string
	// MayFound lets the node found the groups that no node has ever held. See Node.SetMayFound.
	MayFound bool
	// Machines holds a state machine for each group.
	Machines []Machine
	Folder   disk.FS
	World    World
	// Random must differ from one start to the next.
	Random *rand.Rand
	Log    *slog.Logger
	// CheckpointBytes is the least growth of the log that calls for checkpoints.
	CheckpointBytes int64
	// LongestRest is how long changes may wait for a checkpoint while the log hardly grows.
	LongestRest time.Duration
	// SpareMemory is nil unless the folder lies in memory. It then says how much more of that the machine can give.
	SpareMemory func() (bytes float64, known bool)
	// WorkingBytes, unless zero, is the memory for all entries that are cached, on their way, or being applied. See full.go.
	WorkingBytes int64
	// CacheBytes is the most of their newest entries that the node's members keep in memory, together.
	CacheBytes int64
	// AuditEvery is how often a leader does as Node.Audit says. Zero is never.
	AuditEvery time.Duration
	// OverrideEntry returns an entry that tells a machine of an override. Each must differ from the last.
	OverrideEntry func(group int) []byte
	// TermEntry returns an entry that a leader puts ahead of all else that it proposes in its term.
	// No two may be alike, in any history of the group.
	TermEntry func(afterRestart bool) []byte
	// IsAfterRestart reports whether an entry is an OverrideEntry, or a TermEntry that was made with afterRestart.
	IsAfterRestart func(entry []byte) bool
	// Quarantine has the machine apply the entries, and durably saves its rows. It is called on the machine's lane, and Drop follows.
	Quarantine func(now time.Duration, state QuarantinedState) error
	// CheckedChanged, if set, is called as soon as Node.Checked changes for a group. It must not call the node.
	CheckedChanged func(group int, checked bool)
	// Elected, if set, is called as soon as the node begins to lead a group. It must not call the node, nor block.
	Elected func()
	// HeardClock, if set, is called for each answer of another node. It must not call the node.
	HeardClock func(now time.Duration, reading ClockReading)
	// Wall reads the wall clock. No promise of this package rests on it.
	Wall func() time.Time
}

// World is everything that takes time. Send and Go never block.
type World interface {
	// Send may lose, delay, repeat or reorder messages.
	Send(node string, message Message)
	// Fetch returns what the other node's Snapshot writes. Reads must fail
	// rather than stall. It is called only from work.
	// Of what can be recomputed, the snapshot has at most spareBytes.
	Fetch(node string, group int, spareBytes int64) (io.ReadCloser, error)
	// Pause returns after a while, or with an error if the node is stopping. It is called only from work.
	Pause(span time.Duration) error
	// Go runs work once the lane's earlier work is done, and then runs then, unless
	// it is nil. then counts as a call of the Node. work may run beside such calls.
	Go(lane Lane, work, then func(now time.Duration))
}

// Lane orders work. Lanes from zero up belong to the machine of that group.
type Lane int

// The lanes that all groups share.
const (
	LogLane Lane = -1 - iota
	CheckpointLane
	// A member that lags must not hold up the reads of one that is applying its own log.
	ReadToSendLane
	ReadToApplyLane
)

// Machine is what a group replicates. Its methods are called on its lane.
type Machine interface {
	// Reset makes the machine what it is before the first entry.
	Reset(now time.Duration)
	// Load replaces the machine's state by what an Image saved.
	Load(now time.Duration, r io.Reader) error
	// Drop discards the state, until the next Reset or Load.
	Drop()
	// Sync makes durable what the machine has recorded beside its state, and could record again only by replaying the log.
	// It is called before the member's log is let go in any other way than by saving an Image.
	Sync()
	// Apply takes a committed entry. Its results go to the proposer, and must be
	// the same on every member.
	Apply(now time.Duration, entry []byte) (uint64, error)
	// MarkDamaged says that an entry was damaged, and has not been applied. Until it is
	// loaded again the machine must apply, confirm and save nothing, and report itself Damaged.
	MarkDamaged()
	// Confirm says that all that was committed before asOf has been applied.
	Confirm(asOf time.Duration)
	// SetLeading(true) follows all entries of earlier terms, and SetLeading(false) precedes all of later ones.
	SetLeading(leading bool)
	// SetUnverified(true) says that no other member is known to have the same state. The machine goes on applying entries,
	// but must let nothing out of that state. It is said before SetLeading(true), and lasts until it is unsaid.
	SetUnverified(unverified bool)
	// Poll is called about once a tick.
	Poll(now time.Duration) Condition
	// BeginDigest returns an entry that has every member digest its state. The
	// leader's notes carry the comparison on, and each Condition shows how it ended.
	BeginDigest(comparison uint64) (entry []byte)
	// HurryDigest says that a member is waiting for the running comparison to end.
	HurryDigest()
	// Audit says that another member has the same state, so copies may be repaired from it.
	Audit()
	// Contradicts reports whether the machine has provably passed another's landmark by other entries. It alone is called off the lane.
	Contradicts(theirs Landmark) bool
	// Freeze must be quick. The slow part is left to the Image.
	Freeze() Image
}

// Image is a machine's state at one point of the log. It is saved beside later
// calls of the machine, and may include effects of later entries, provided that
// applying those again does no harm.
type Image interface {
	// Limit makes the image a snapshot for another node. It has Save write at most so many bytes of what can be recomputed, for each byte that the machine holds.
	Limit(ratio float64)
	Save(w io.Writer) error
	// Saved says that what Save wrote is now the node's durable checkpoint.
	Saved()
}

// Landmark names a machine's state. A machine remembers its own for far longer than the log has their entries.
type Landmark struct {
	Version uint64
	Tag     uint64
}

// Condition is a machine's account of itself.
type Condition struct {
	// Notes are entries that a leader wants proposed. They may be lost.
	Notes [][]byte
	// Digest is from the last comparison finished since the state was loaded. Digesting says that one is running.
	Digest    Digest
	Digesting bool
	// Landmark is that of the last entry applied.
	Landmark Landmark
	// Damaged says that the state in memory has failed a check, and must be loaded again.
	Damaged bool
	// Warm says that the machine could start to lead at no cost.
	Warm bool
	// Reach is how many regions it could feed.
	Reach int
	// Unsaved and Held are the bytes changed since the last checkpoint, and in all.
	Unsaved, Held int64
	// Rows leaves out the Tombstones, whose memory is freed only once a checkpoint covers them.
	Rows, Tombstones int
	// TagBytes is what an image takes beyond Held for the tags of past landmarks. It counts for room, but does not space the checkpoints out.
	TagBytes int64
}

// leastImageBytes is about the size of an image that leaves out all that can be recomputed.
func (c Condition) leastImageBytes() int64 { return c.Held + c.TagBytes }
