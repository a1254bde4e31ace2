package feed

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// convoy is the sessions whose receivers keep up. They all lack the same rows, so one
// feed records for them, and what it sends is coded once and goes into every member's outbox.
//
// Invariant: a member's own feed is empty and records nothing. Its receiver lacks
// what is in its outbox, and what the lead has yet to send.
type convoy struct {
	// lead has no receiver of its own. It is nil while there are no members.
	lead    *Sender
	members []*Sender
}

// mostBehind is how many messages a member may be given before it has to be level again, or go on alone.
// That bounds its outbox, and its wait for a Progress, which comes only when the outbox is empty.
const mostBehind = 256

// Join has the session share the work of others from now on, if it is level with them. Its
// feed must have no Delta, and its receiver must be one that does not feed this copy.
func (s *Sender) Join() {
	p := s.feed.partition
	c := &p.convoy
	if s.feed.escorted || !s.Idle() || s.Auditing() || c.lead != nil && !c.lead.Idle() {
		return
	}
	if c.lead == nil {
		c.lead = &Sender{feed: p.NewFeed(Options{Policy: priority.OldestFirst}), opening: &comparison{}}
		c.lead.feed.requeue(0)
	}
	c.members, s.feed.escorted = append(c.members, s), true
}

// pending returns the sender that knows what the receiver lacks, beyond the outbox.
func (s *Sender) pending() *Sender {
	if s.feed.escorted {
		return s.feed.partition.convoy.lead
	}
	return s
}

// Feed returns the feed that records for the session now.
func (s *Sender) Feed() *Feed { return s.pending().feed }

// advance takes the lead's next messages to every member.
func (c *convoy) advance(now time.Duration, pace Pace, scratch *Scratch) {
	messages := c.lead.appendRows(now, pace, scratch, nil)
	if c.lead.HasLayer() {
		messages = append(messages, c.lead.NextPiece(now, pace))
	}
	for _, s := range slices.Clone(c.members) {
		if len(s.outbox) == 0 {
			s.levelAt = s.sent
		}
		for _, message := range messages {
			s.outbox, s.sent = append(s.outbox, &wire.Message{Body: message.Body}), s.sent+1
		}
		if s.sent-s.levelAt > mostBehind {
			s.goAlone(now)
		}
	}
}

// goAlone has a member's own feed take over from the lead's.
func (s *Sender) goAlone(now time.Duration) {
	lead := s.pending()
	s.transfers = slices.Clone(lead.transfers)
	takeOver := func(ref priority.Ref) {
		entry, _ := lead.feed.lacking(ref)
		s.feed.believe(now, ref, holding{version: entry.held, deleted: entry.heldDeleted}, entry.floor)
	}
	for _, entry := range lead.feed.backlog.from(0) {
		takeOver(entry.ref)
	}
	for _, table := range s.feed.partition.Rows.Tables() {
		lead.feed.spill.each(table.Number, takeOver)
	}
	s.leave()
}

func (s *Sender) leave() {
	c := &s.feed.partition.convoy
	c.members, s.feed.escorted = slices.DeleteFunc(c.members, func(other *Sender) bool { return other == s }), false
	if len(c.members) == 0 {
		c.lead.feed.Close()
		c.lead = nil
	}
}
