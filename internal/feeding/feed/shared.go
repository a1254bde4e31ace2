package feed

import (
	"cmp"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/sharing"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// An origin's feed to a region that keeps up records no rows. It reads the partition's sharing.Log,
// whose blocks are coded once for all such regions. Dense layers still go through its backlog.
//
//	              the backlog is empty, or can drain beside the blocks (draining.go)
//	 recording  ───────────────────────►  sharing
//	 (backlog)  ◄───────────────────────  (a cursor in the log)
//	              the link has no room for the blocks, the log is full,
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
	// A session may stay over the age limit for latenessInLimits of those limits, unless its link is overloaded.
	latenessInLimits = 8
	// longestBlock is how much of a session's time a block may take, if it is over two turns. Turns alone
	// are no measure: on a wide link they change severalfold with the number of partitions that are waiting.
	longestBlock = 100 * time.Millisecond
	// longestNoteWait is the age limit of a follower, whose leader may have died or lost its notes.
	longestNoteWait = 2 * time.Second
	// mostSharedChanges bounds the time for which a feed that stops sharing holds the partition's lock.
	mostSharedChanges = 64 << 10
	// mostSharedBytes bounds a log of wide rows. No log takes over a quarter of its partition's part of the feeds' memory.
	mostSharedBytes = 32 << 20
)

// sharedState is a feed's part in the partition's sharing.Log.
type sharedState struct {
	// allowed is from Options.Shared.
	allowed bool
	// active says that the feed is sharing, and cursor how far it has got.
	active bool
	cursor sharing.Cursor
	// turnBytes is the size of message that the session was last asked for.
	turnBytes int
	// stoppedAt is what sharedFloor was when a session first stopped sharing since the last note, or zero.
	stoppedAt row.Version
	// lateSince is when the oldest unsent change passed the age limit, if some change has been over it ever since, and otherwise zero.
	lateSince time.Duration
	holdUp    holdUp
	// drain and probeInterval are for a backlog beside the blocks; see draining.go.
	drain         drain
	probeInterval time.Duration
	// hurried is when the receiver last asked for its backlog ahead of the deadlines.
	hurried time.Duration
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
	f.shared.lateSince = 0
	f.shared.cursor = f.partition.shared.End()
}

// chooseSharing starts to share, if the backlog is empty or can drain beside the blocks.
func (s *Sender) chooseSharing(now time.Duration, pace Pace, scratch *Scratch) {
	f, p := s.feed, s.feed.partition
	if !f.hasPendingRows() {
		f.shared.drain = drain{}
		f.shared.probeInterval = 0
	}
	if !f.shared.allowed || f.shared.active {
		return
	}
	if s.Comparing() || f.damaged() {
		return
	}
	if len(f.ahead) > 0 || max(f.unknownKeysUpTo, p.Rows.Ceiling()) > p.Rows.Frontier {
		return // one of the two copies has rows that are yet to be committed here
	}
	if f.hasPendingRows() {
		plan, feasible := f.planDrain(now, pace)
		if !feasible {
			return
		}
		f.shared.drain = plan
	}
	// A new leader may still have feeds that followed the last one's notes. Their cursors could be in the middle of a batch.
	for _, other := range p.feeds {
		if other.sender == nil {
			other.stopSharing(now)
		}
	}
	p.codeShared(pace, scratch)
	f.startSharing()
	p.lastJoin = f.shared.cursor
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
	if f.sender != nil && f.shared.stoppedAt == 0 {
		f.shared.stoppedAt = f.sharedFloor()
	}
	f.shared.active = false
	for logged, replaced := range p.shared.Unsent(f.shared.cursor) {
		if p.Rows.Damaged() {
			break // every session is about to end, and the next comparison finds the rest
		}
		ref := priority.Ref{Table: logged.Table, Slot: logged.Slot}
		if later, pending := f.backlog.Get(ref); pending && later.Floor > logged.Floor {
			f.forget(ref) // that entry counts on a block that will now not be sent
		}
		f.record(&change{
			Arrival: Arrival{Now: max(now, logged.Logged), Born: logged.Born, Importance: logged.Importance},
			table:   p.table(ref).ID(),
			ref:     ref,
			floor:   logged.Floor,
			old:     row.Row{Key: logged.Key, Version: logged.Replaced, Value: replaced},
			new:     p.row(ref),
		})
	}
	f.order.inflow = inflow{} // those changes came earlier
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

// ageLimit is how long a change may wait for a session in the shared log before it counts as late.
func (p *Partition) ageLimit() time.Duration {
	return max(p.planner.Target()/waitsPerTarget, shortestWait)
}

// stopSharingIfLate ends the sharing of a follower that hears no notes, and of a session that stays late whatever the cause.
func (f *Feed) stopSharingIfLate(now time.Duration) {
	logged, limit := now, f.partition.ageLimit()
	if f.hasUnsentShared() {
		logged = f.partition.shared.Oldest(f.shared.cursor).Logged
	}
	switch {
	case f.sender == nil:
		if now-logged > longestNoteWait {
			f.stopSharing(now)
		}
	case now-logged <= limit:
		f.shared.lateSince = 0
	default:
		f.shared.lateSince = cmp.Or(f.shared.lateSince, logged+limit)
		if now-f.shared.lateSince > latenessInLimits*limit {
			f.fallBack(now)
		}
	}
}

// stopSharingIfOverloaded ends the sharing of a late session, unless it was held up and its link could have carried
// all that has arrived meanwhile. The next batch then merges the changes of the pause, and so catches up.
func (f *Feed) stopSharingIfOverloaded(now time.Duration, pace Pace) {
	if !f.hasUnsentShared() || f.shared.lateSince == 0 {
		return
	}
	log := &f.partition.shared
	_, unsent := log.Backlog(f.shared.cursor)
	waited := now - log.Oldest(f.shared.cursor).Logged
	if !f.isHeldUp() || float64(unsent) > optimism*pace.BytesPerSecond*waited.Seconds() {
		f.fallBack(now)
	}
}

// fallBack is stopSharing for a session that has not kept up.
func (f *Feed) fallBack(now time.Duration) {
	if f.hasPendingRows() {
		f.backOff()
	}
	f.stopSharing(now)
}

// appendShared appends about a message's worth of the shared blocks that the receiver lacks.
// The first session to come for a change codes it for all.
func (s *Sender) appendShared(now time.Duration, pace Pace, scratch *Scratch, out []*wire.Message) []*wire.Message {
	f, p := s.feed, s.feed.partition
	f.shared.turnBytes = pace.Bytes
	f.stopSharingIfLate(now)
	f.stopSharingIfOverloaded(now, pace)
	if !f.hasUnsentShared() || f.backlogGoesFirst(now) && f.pendingBytes() >= int64(pace.Bytes) {
		return out
	}
	for bytes := 0; bytes < pace.Bytes && f.hasUnsentShared() && !p.shared.Damaged(); {
		cursor := f.shared.cursor
		block, found := p.shared.Next(&cursor)
		if !found {
			p.codeShared(pace, scratch)
			continue
		}
		if block.Rows > 1 && float64(len(block.Data)) > max(2*float64(pace.Bytes), pace.BytesPerSecond*longestBlock.Seconds()) {
			// It was cut for a much wider link. On this one it would hold up pings and other partitions for too long.
			f.fallBack(now)
			break
		}
		f.shared.cursor = cursor
		rows := &wire.Rows{Table: uint64(block.Table), Block: block.Data, UpperSum: block.UpperSum, Undoing: block.Undoing}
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
	// If rows went from the log to the backlog and are still there, the twins must first do the same.
	if f.shared.active && f.sender != nil && (f.shared.stoppedAt == 0 || !f.hasPendingRows()) {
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
