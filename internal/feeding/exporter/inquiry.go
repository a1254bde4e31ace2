package exporter

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Inquiry is an origin's question to relays about one row. It travels on the
// feeds' connections, so the budgets cover it, and it may go unanswered.
type Inquiry struct {
	// Own is what the asking copy would have answered.
	Own *wire.Answer

	copy   *Copy
	number uint64
	// awaited are the connections that were asked, and have neither answered nor broken.
	awaited []*replica.Peer
	answers map[string]*wire.Answer
	all     chan struct{}
}

// Inquire asks the named relays. The inquiry must be ended.
func (c *Copy) Inquire(now time.Duration, id row.Table, key row.Key, relays []string) *Inquiry {
	c.Lock()
	defer c.Unlock()
	question := &wire.Question{Table: uint64(id), Key: uint64(key)}
	q := &Inquiry{
		Own: c.DescribeRow(now, question, c.Regions), copy: c, number: c.Node.NewSessionNumber(),
		answers: map[string]*wire.Answer{}, all: make(chan struct{}),
	}
	c.inquiries = append(c.inquiries, q)
	for _, peer := range c.Node.Peers() {
		if peer.Remote.Role == replica.Relay && slices.Contains(relays, peer.Remote.Name) {
			q.awaited = append(q.awaited, peer)
			message := &wire.Message{Session: q.number, Body: &wire.Message_Question{Question: question}}
			message.SetCopyID(c.ID)
			peer.PostIfRoom(message)
		}
	}
	if len(q.awaited) == 0 {
		close(q.all)
	}
	return q
}

// Answered is closed once every relay has answered, or is out of reach.
func (q *Inquiry) Answered() <-chan struct{} { return q.all }

// End returns the answers that have come, by relay.
func (q *Inquiry) End() map[string]*wire.Answer {
	q.copy.Lock()
	defer q.copy.Unlock()
	q.copy.inquiries = slices.DeleteFunc(q.copy.inquiries, func(other *Inquiry) bool { return other == q })
	return q.answers
}

// HandleOther is part of replica.Policy. It takes a relay's answer to an inquiry.
func (c *Copy) HandleOther(peer *replica.Peer, _ feed.Context, message *wire.Message) {
	answer := message.GetAnswer()
	if answer == nil {
		return
	}
	for _, q := range c.inquiries {
		if q.number == message.Session && q.stopAwaiting(peer) {
			q.answers[peer.Remote.Name] = answer
		}
	}
}

// HandleDisconnect is part of replica.Policy.
func (c *Copy) HandleDisconnect(peer *replica.Peer) {
	for _, q := range c.inquiries {
		q.stopAwaiting(peer)
	}
}

// stopAwaiting stops waiting for a peer, and reports whether it was awaited. The copy's lock is held.
func (q *Inquiry) stopAwaiting(peer *replica.Peer) bool {
	if !slices.Contains(q.awaited, peer) {
		return false
	}
	q.awaited = slices.DeleteFunc(q.awaited, func(other *replica.Peer) bool { return other == peer })
	if len(q.awaited) == 0 {
		close(q.all)
	}
	return true
}
