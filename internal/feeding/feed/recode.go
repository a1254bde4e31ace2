package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// The bases of a long backlog (bases.go) come as fast as raw rows change, which may be several times what the
// connection carries. The session would fall off the log, and lack again all that it had gained.
//
// So while a session's bases are late, it is given no more. Each block is coded again for it, without the rows
// that are pending, and those stay in the backlog with their floors. Such a block takes no more room than the
// original. So the session keeps its place in the log, and its backlog shrinks by whatever room is left.

const (
	// basesLateAfter is far longer than bases wait on a connection that has room for them.
	basesLateAfter = 250 * time.Millisecond
	// mostRecodings is for how many sessions one block is coded again. Each holds up the copy for about as long as decoding it did.
	mostRecodings = 4
	// mostRecodedRate is the rows a second up to which a node may code all of a receiver's blocks again. That is an eighth of a core.
	// Above it, only the session that its connection favours forwards beside a long backlog.
	mostRecodedRate = 100_000
)

// needsRecoding reports whether the connection has failed to keep up with what was set aside for this session, for lack of room.
// If the sender is short of CPU, that is the likelier cause, and coding blocks again would make it worse.
func (s *Sender) needsRecoding(now time.Duration) bool {
	return !s.strained && len(s.bases) > 0 && now-s.bases[0].setAsideAt >= basesLateAfter
}

// canRecodeForAnother reports whether one more session with a backlog could have its blocks coded again, beside those of every other partition.
func (p *Partition) canRecodeForAnother(now time.Duration) bool {
	log, behind := &p.log, 0
	for _, reader := range log.readers {
		if reader.feed.hasPendingRows() {
			behind++
		}
	}
	if log.First() == log.End() {
		return behind < mostRecodings
	}
	span := max(now-log.At(log.First()).Logged, time.Second)
	rate := float64(log.SizeFrom(log.First()).Rows) / span.Seconds() * float64(p.account.Partitions())
	return behind < mostRecodings && rate <= mostRecodedRate
}

// recode sets aside a block of those arriving rows that are not pending, to be sent in place of the one that brought them.
// It returns those rows. It does nothing if none is pending.
func (s *Sender) recode(now time.Duration, table *rowset.Table, rows []row.Row, slots []store.Slot) []coding.Change {
	f, p := s.feed, s.feed.partition
	changes, leftOut := make([]coding.Change, 0, len(rows)), 0
	for i, arriving := range rows {
		var held row.Row
		var pending bool
		if slot, present := findRow(table, slots[i], arriving.Key); present {
			held = p.Rows.Read(table, slot)
			_, pending = f.backlog.Get(refOf(table, slot))
		}
		switch {
		case p.covers(table, arriving.Version) || arriving.Version <= held.Version: // the copy will ignore it
		case pending:
			leftOut++
		case held.Deleted():
			changes = append(changes, coding.Change{Row: arriving})
		default:
			changes = append(changes, coding.Change{Row: arriving, Base: held.Value})
		}
	}
	if leftOut == 0 || p.Rows.Damaged() {
		return nil
	}
	f.shortenKeys(table, changes)
	s.setAside(blockBases{
		block: p.log.End(), table: table, setAsideAt: now, floor: frontier.NewFloor(p.Rows.Frontier),
		rows: p.log.encodeChanges(table.ID(), changes), replacesBlock: true,
	})
	return changes
}

// dropSparedRecoding drops the next of what was set aside, and says so, if that replaces a block that the receiver was spared.
func (s *Sender) dropSparedRecoding() bool {
	spared := len(s.bases) > 0 && s.bases[0].replacesBlock && s.bases[0].block < s.cursor.Next
	if spared {
		s.takeSetAside()
	}
	return spared
}

// encodeChanges returns a new block that is as short as the coder can make it.
func (l *blockLog) encodeChanges(table row.Table, changes []coding.Change) *wire.Rows {
	if l.encoder == nil {
		l.encoder = new(coding.Encoder)
	}
	l.encoder.Compress = true
	block := l.encoder.Append(nil, table, changes)
	l.encoder.Compress = false
	return &wire.Rows{Table: uint64(table), Block: block, UpperSum: l.encoder.UpperSum()}
}
