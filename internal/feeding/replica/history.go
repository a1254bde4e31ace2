package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/debounce"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// After an origin is restored from a backup, some copies have followed a log that is lost, and
// others the present one. Neither kind may take anything from the other, at any hop. So a sender
// announces its position (see package history) ahead of the first row or mark of each term, and the
// receiver judges it before every message. The origin also judges those that subscribe, in order to report them.
//
// Invariant: a copy's history, unless it is empty, names the term that issued its highest version.
// So a copy takes on the history of whichever sender raises that version, even an empty one from older software.

const (
	// retryAfterDiverged is how long a receiver waits to ask a sender of another history again.
	retryAfterDiverged = 2 * time.Second
	// The origin's marks reach all that follow its present log. A copy is current for so long after each.
	currentFor = 5 * time.Second
)

// divergence is what a copy remembers of senders that have followed another log.
type divergence struct {
	// onLostLog is whether the origin's marks reach only such senders, and not this copy.
	onLostLog debounce.Value[bool]
	// metCurrent says that such a sender was current, and that this copy has not been since.
	metCurrent  bool
	nextWarning time.Duration
}

// spareTerms is two more copies of a history's terms. A flipped id would put a relay on a log that never was, and make it a witness.
type spareTerms struct {
	// of is the slice that they were made from. No history is changed in place, so only a flip makes it differ from them.
	of, first, second []history.Term
}

// vouchFor reports whether the spares were made from these terms, and agree with each other.
func (s *spareTerms) vouchFor(terms []history.Term) bool {
	return len(terms) > 0 && len(terms) == len(s.of) && &terms[0] == &s.of[0] && slices.Equal(s.first, s.second)
}

// repairTerms undoes a flip in the copy's terms. It leaves the damaged slice as it is, since others may be reading it under
// other locks. So whoever shares it has a checksum of its own: a ledger, and the session that announced it.
func (c *Copy) repairTerms() {
	terms, spare := &c.Partition.Rows.History.Terms, &c.spareTerms
	if spare.vouchFor(*terms) {
		if slices.Equal(*terms, spare.first) {
			return
		}
		c.Log.Warn("mended a term that was damaged in memory: check this machine's memory")
		*terms = spare.first
	}
	*spare = spareTerms{*terms, slices.Clone(*terms), slices.Clone(*terms)}
}

// TakeHistory replaces the copy's history, and makes its spares at once. The lock must be held.
func (c *Copy) TakeHistory(h history.History) {
	c.Partition.Rows.History = h
	c.repairTerms()
}

// soundHistory is the history as repairTerms would leave it. It is for what leaves the node, and needs only the read lock.
func (c *Copy) soundHistory() history.History {
	h := c.Partition.Rows.History
	if c.spareTerms.vouchFor(h.Terms) {
		h.Terms = c.spareTerms.first
	}
	return h
}

// Position returns how far the copy has got, and by which terms.
func (c *Copy) Position() history.Position { return c.positionBy(c.Partition.Rows.History) }

func (c *Copy) positionBy(h history.History) history.Position {
	rows := c.Partition.Rows
	position := h.At(max(rows.Ceiling(), c.Partition.Timeline.Newest()))
	position.Restamped = max(position.Restamped, rows.Restamped)
	return position
}

func (c *Copy) isCurrent(now time.Duration) bool {
	return len(c.Partition.Timeline.After(now-currentFor)) > 0
}

// announcing is a sender's part.
type announcing struct {
	// receiverHighest is from the subscription. The receiver needs no term that had ended by then.
	receiverHighest row.Version
	announced       stage
}

// stage is what a receiver must know of a position. The term alone would not do: an override's term begins after the last
// version that survived, so a copy that is given a lost row on its way to the override is in that term before it reaches the override.
type stage struct {
	term      history.Term
	restamped row.Version
}

func stageOf(position history.Position) stage {
	if term := position.Term(); term != (history.Term{}) {
		return stage{term, position.Restamped}
	}
	return stage{}
}

// announce puts the copy's position on a message, if it has entered another stage since the last announcement.
func (out *Outbound) announce(now time.Duration, message *wire.Message) {
	if stageOf(out.copy.Position()) == out.announced {
		return
	}
	position := out.copy.positionBy(out.copy.soundHistory())
	message.Position = encodePosition(position.For(min(out.receiverHighest, position.Highest)))
	message.Position.Current = out.copy.isCurrent(now)
	message.PositionChecksum = feed.SumOfPosition(message)
	if !overtakes(message) {
		out.announced = stageOf(position)
	}
}

// overtakes reports whether a message can raise its receiver's highest version, and yet does not keep
// its place among the session's rows. A position on such a message holds for that message alone.
func overtakes(message *wire.Message) bool { return message.GetChecked() != nil }

// senderPosition returns where a session's sender stood, at least, when it made a message.
// It reports false if what the sender announced has been damaged, on its way or since.
func (in *Inbound) senderPosition(message *wire.Message) (position history.Position, sound bool) {
	if !feed.PositionIntact(message) {
		return position, false
	}
	if message.Position != nil {
		position = decodePosition(message.Position)
		if !overtakes(message) {
			in.announced, in.announcedSum = position, position.Sum(uint64(position.Highest))
		}
	} else if position = in.announced; position.Sum(uint64(position.Highest)) != in.announcedSum {
		return position, false
	}
	position.Highest = max(position.Highest, in.Receiver.SenderFrontier)
	return position, true
}

// followHistory takes on a sender's history, if its message has raised the copy's highest version into another term, or to that term's override.
func (c *Copy) followHistory(sender history.Position, before row.Version) {
	rows, highest := c.Partition.Rows, c.Position().Highest
	theirs := stageOf(sender.At(highest))
	if highest > before && (rows.History.TermOf(highest) != theirs.term || rows.History.Restamped < theirs.restamped) {
		c.TakeHistory(c.soundHistory().Join(sender.History))
		c.divergence.onLostLog, c.divergence.metCurrent = debounce.Value[bool]{}, false
	}
}

// rejectDiverged ends a session whose sender has followed another log. Only the copy that is on the lost one should raise the alarm.
func (in *Inbound) rejectDiverged(now time.Duration, senderIsCurrent bool) {
	c := in.copy
	in.Unsubscribe()
	c.retryAt[in.Peer] = now + retryAfterDiverged
	if now >= c.divergence.nextWarning {
		c.divergence.nextWarning = now + time.Minute
		c.Log.Warn("a sender has followed another log, and is not listened to; if that lasts, see `freshet status`", "from", in.Peer.Remote.Name)
	}
	// Saving cannot wait for the alarm. At worst a copy that is on the present log saves its rows once.
	if len(c.Partition.Timeline.After(now-retryAfterDiverged)) == 0 {
		c.lostRows.found = true
	}
	// For a while after a loss, a sender on the lost log looks current too.
	// And a host's senders soon stop being current, since its own seal halts the origin.
	mayHaveHalted := c.Node.hooks.SealsOnlyFromRelays && c.divergence.metCurrent
	onLostLog := (senderIsCurrent || mayHaveHalted) && !c.isCurrent(now)
	c.divergence.metCurrent = onLostLog
	lasted := c.divergence.onLostLog.Follow(now, onLostLog, currentFor)
	if onLostLog && lasted {
		c.noteLostRows(now)
	}
}

func encodePosition(position history.Position) *wire.Position {
	encoded := &wire.Position{Restamped: uint64(position.Restamped), Resumes: position.Resumes.Words()}
	var previous row.Version
	for _, term := range position.Terms {
		encoded.Ids = append(encoded.Ids, term.ID)
		encoded.Afters = append(encoded.Afters, uint64(term.After-previous))
		previous = term.After
	}
	encoded.Highest = uint64(position.Highest - previous)
	return encoded
}

// decodePosition returns the zero Position for one that is absent or malformed.
func decodePosition(encoded *wire.Position) history.Position {
	var position history.Position
	if encoded == nil || len(encoded.Ids) != len(encoded.Afters) || len(encoded.Ids) > history.MaxTerms || len(encoded.Resumes) > row.LastEra {
		return position
	}
	var previous row.Version
	for i, id := range encoded.Ids {
		previous += row.Version(encoded.Afters[i])
		position.Terms = append(position.Terms, history.Term{ID: id, After: previous})
	}
	position.Highest, position.Restamped = previous+row.Version(encoded.Highest), row.Version(encoded.Restamped)
	position.Resumes = history.ResumesOf(encoded.Resumes)
	return position
}
