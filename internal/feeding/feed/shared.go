package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/sharing"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// An origin's feed to a region that keeps up records no rows. It reads the partition's sharing.Log,
// whose blocks are coded once for all such regions. Dense layers still go through its backlog.
//
//	              the backlog is empty
//	 recording  ───────────────────────►  sharing
//	 (backlog)  ◄───────────────────────  (a cursor in the log)
//	              a change has waited too long, the log is full,
//	              the session ends, or a comparison needs the belief
//
// Each partition decides for itself, and at every turn. Going back loses nothing, since the log has the bases.
// So a link that is full for a moment sends the rows of that moment in order of priority, and then shares again.
//
// A follower's feed shares while its leader's notes say that the leader's does.

const (
	// waitsPerTarget sets the age limit of a session. Blocks leave in order of age, and
	// without it a row that is read all the time would wait behind any number that nobody reads.
	waitsPerTarget = 200
	// shortestWait is the least of that limit. A busy machine holds up a connection for as long, whatever room its link has.
	shortestWait = 100 * time.Millisecond
	// longestNoteWait is the age limit of a follower, whose leader may have died or lost its notes.
	longestNoteWait = 2 * time.Second
	// mostSharedChanges bounds the time for which a feed that stops sharing holds the partition's lock.
	mostSharedChanges = 32 << 10
	// mostSharedBytes bounds a log of wide rows. No log takes over a quarter of its partition's part of the feeds' memory.
	mostSharedBytes = 16 << 20
)

// sharedState is a feed's part in the partition's sharing.Log.
//
// Invariant: while a feed with a session is sharing, its backlog has only dense layers.
type sharedState struct {
	// allowed is from Options.Shared.
	allowed bool
	// active says that the feed is sharing, and cursor how far it has got.
	active bool
	cursor sharing.Cursor
	// turnBytes is the size of message that the session was last asked for.
	turnBytes int
	// stoppedAt is what sharedFloor was when a session last stopped sharing, until a note has said so.
	stoppedAt row.Version
}

// Sharing reports whether the feed's rows are kept in the partition's shared log, and not in its backlog.
func (f *Feed) Sharing() bool { return f.shared.active }

// SentRows counts the rows that a feed has sent, apart from dense layers, repairs and forwarded blocks.
type SentRows struct {
	// Shared were in blocks that are coded once for all regions, and Own came from the feed's backlog.
	Shared, Own int64
}

// TakeSent returns how many rows the feed has sent since the last call.
func (f *Feed) TakeSent() SentRows {
	sent := f.sent
	f.sent = SentRows{}
	return sent
}

// hasUnsentShared reports whether the shared log has a change that the receiver lacks.
func (f *Feed) hasUnsentShared() bool {
	return f.shared.active && f.partition.shared.HasUnsent(f.shared.cursor)
}

// sharedFloor returns the version up to which the receiver lacks nothing that is in the shared log.
func (f *Feed) sharedFloor() row.Version {
	if !f.hasUnsentShared() {
		return f.partition.Rows.Frontier
	}
	return f.partition.shared.Oldest(f.shared.cursor).Floor
}

// addShared logs a change for the feeds that are sharing.
func (p *Partition) addShared(c *change) {
	p.shared.Add(sharing.Change{
		Table: c.ref.Table, Slot: c.ref.Slot, Key: c.new.Key, Replaced: c.old.Version, Floor: c.floor,
		Born: c.Born, Logged: c.Now, Importance: c.Importance,
	}, c.old.Value)
}

func (f *Feed) startSharing() {
	f.shared.active = true
	f.shared.cursor = f.partition.shared.End()
}

// chooseSharing starts to share, if the receiver has been sent exactly the rows that this copy holds.
func (s *Sender) chooseSharing(now time.Duration, pace Pace, scratch *Scratch) {
	f, p := s.feed, s.feed.partition
	if !f.shared.allowed || f.shared.active {
		return
	}
	if s.Comparing() || f.hasPendingRows() || f.damaged() {
		return
	}
	if len(f.ahead) > 0 || max(f.unknownKeysUpTo, p.Rows.Ceiling()) > p.Rows.Frontier {
		return // one of the two copies has rows that are yet to be committed here
	}
	// A new leader may still have feeds that followed the last one's notes. Their cursors could be in the middle of a batch.
	for _, other := range p.feeds {
		if other.sender == nil {
			other.stopSharing(now)
		}
	}
	p.codeShared(pace, scratch)
	f.startSharing()
	if f.Frontier() == p.Rows.Frontier {
		f.deliveries = f.deliveries[:0] // the next note covers them all with one version
	}
}

// stopSharing puts the changes that the receiver lacks in the backlog, where the feed records them from now on.
func (f *Feed) stopSharing(now time.Duration) {
	if !f.shared.active {
		return
	}
	p := f.partition
	if f.sender != nil {
		f.shared.stoppedAt = f.sharedFloor()
	}
	f.shared.active = false
	for logged, replaced := range p.shared.Unsent(f.shared.cursor) {
		if p.Rows.Damaged() {
			break // every session is about to end, and the next comparison finds the rest
		}
		ref := priority.Ref{Table: logged.Table, Slot: logged.Slot}
		f.record(&change{
			Arrival: Arrival{Now: max(now, logged.Logged), Born: logged.Born, Importance: logged.Importance},
			table:   p.table(ref).ID(),
			ref:     ref,
			floor:   logged.Floor,
			old:     row.Row{Key: logged.Key, Version: logged.Replaced, Value: replaced},
			new:     p.row(ref),
		})
	}
	p.trimShared()
}

// whenLogged stands for the time in a call of stopSharing that has no clock. Each change is recorded as of its own time.
const whenLogged time.Duration = 0

// StopSharing puts all that receivers lack in their backlogs. It precedes whatever
// frees slots, changes rows without telling the feeds, or saves the backlogs.
func (p *Partition) StopSharing() {
	for _, f := range p.feeds {
		f.stopSharing(whenLogged)
	}
}

// trimShared drops what no feed needs of the shared log, and passes on any damage that the log has found.
func (p *Partition) trimShared() {
	earliest := p.shared.End()
	for _, f := range p.feeds {
		if f.shared.active {
			earliest = sharing.Earlier(earliest, f.shared.cursor)
		}
	}
	p.shared.Trim(earliest)
	if p.shared.Damaged() {
		p.Rows.MarkDamaged()
	}
}

// LimitSharing moves the feeds that have fallen behind back to their backlogs. Call it after each commit.
func (p *Partition) LimitSharing(now time.Duration) {
	for _, f := range p.feeds {
		f.stopSharingIfLate(now)
	}
	memory := p.account.memory
	mostBytes := min(mostSharedBytes, memory.Limit()/memory.partitions.Load()/4)
	for p.shared.Len() > mostSharedChanges || p.shared.Bytes() > mostBytes {
		var slowest *Feed
		for _, f := range p.feeds {
			if f.shared.active && (slowest == nil || f.sharedFloor() < slowest.sharedFloor()) {
				slowest = f
			}
		}
		if slowest == nil {
			return // the log is damaged, and goes with the repair
		}
		slowest.stopSharing(now)
	}
}

func (f *Feed) stopSharingIfLate(now time.Duration) {
	if !f.hasUnsentShared() {
		return
	}
	limit := longestNoteWait
	if f.sender != nil {
		limit = max(f.partition.planner.Target()/waitsPerTarget, shortestWait)
	}
	if now-f.partition.shared.Oldest(f.shared.cursor).Logged > limit {
		f.stopSharing(now)
	}
}

// appendShared appends about a message's worth of the shared blocks that the receiver lacks.
// The first session to come for a change codes it for all.
func (s *Sender) appendShared(now time.Duration, pace Pace, scratch *Scratch, out []*wire.Message) []*wire.Message {
	f, p := s.feed, s.feed.partition
	f.shared.turnBytes = pace.Bytes
	f.stopSharingIfLate(now)
	if !f.hasUnsentShared() {
		return out
	}
	for bytes := 0; bytes < pace.Bytes && f.hasUnsentShared() && !p.shared.Damaged(); {
		cursor := f.shared.cursor
		block, found := p.shared.Next(&cursor)
		if !found {
			p.codeShared(pace, scratch)
			continue
		}
		if block.Rows > 1 && len(block.Data) > 2*pace.Bytes {
			// It was cut for a much wider link. On this one it would hold up pings and other partitions for too long.
			f.stopSharing(now)
			break
		}
		f.shared.cursor = cursor
		rows := &wire.Rows{Table: uint64(block.Table), Block: block.Data, UpperSum: block.UpperSum}
		rows.SecondsAhead = secondsAhead(block.Recent, s.promised)
		s.numbers.abbreviate(rows)
		out = append(out, &wire.Message{Body: &wire.Message_Rows{Rows: rows}})
		bytes += len(block.Data)
		s.sent++
		f.sent.Shared += int64(block.Rows)
	}
	p.trimShared()
	return out
}

// codeShared codes the changes that are waiting, in blocks that suit the thinnest link that shares them.
// Another link does not make them so small that their headers would cost this one much.
func (p *Partition) codeShared(pace Pace, scratch *Scratch) {
	const leastForOthers = 4 << 10
	bytes := pace.Bytes
	for _, f := range p.feeds {
		if f.shared.active {
			bytes = min(bytes, max(f.shared.turnBytes, leastForOthers))
		}
	}
	p.shared.Code(p.Rows, bytes, &scratch.shared)
}

// SharedNote is what a leader's feed tells its twins of the shared blocks that it has sent, in place of a list of their rows.
type SharedNote struct {
	// SentUpTo is a version up to which the receiver has been sent all changes but those of dense layers, or zero.
	SentUpTo row.Version
	// Sharing says that the feed is still sharing.
	Sharing bool
}

// TakeSharedNote returns what the next note should say, beside TakeDeliveries.
func (f *Feed) TakeSharedNote() SharedNote {
	note := SharedNote{SentUpTo: f.shared.stoppedAt}
	if f.shared.active && f.sender != nil {
		note = SharedNote{SentUpTo: f.sharedFloor(), Sharing: true}
	}
	f.shared.stoppedAt = 0
	return note
}

// ApplySharedNote believes the note of another member's feed, which had reached a frontier.
// It comes before that note's ApplyDeliveries, and like that must not be called during a session.
func (f *Feed) ApplySharedNote(now time.Duration, note SharedNote, frontier row.Version) {
	p := f.partition
	// The leader began to share before we heard of it, so our backlog has rows that no list will name.
	f.ForgetBelow(min(note.SentUpTo, frontier))
	if f.shared.active {
		f.shared.cursor = p.shared.Skip(f.shared.cursor, note.SentUpTo)
		p.trimShared()
	}
	switch {
	case !note.Sharing:
		f.stopSharing(now)
	case f.shared.allowed && !f.shared.active:
		f.startSharing()
	}
}

// stopSharingAbove is stopSharing for a receiver that is known to have reached a frontier.
func (f *Feed) stopSharingAbove(now time.Duration, frontier row.Version) {
	if f.shared.active && f.sender == nil {
		f.shared.cursor = f.partition.shared.Skip(f.shared.cursor, frontier)
	}
	f.stopSharing(now)
}
