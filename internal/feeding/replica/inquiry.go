package replica

import (
	"slices"
	"time"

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
	awaited []*Peer
	answers map[string]*wire.Answer
	all     chan struct{}
}

// Inquire asks the named relays. The inquiry must be ended.
func (c *Copy) Inquire(now time.Duration, id row.Table, key row.Key, relays []string) *Inquiry {
	c.mu.Lock()
	defer c.mu.Unlock()
	question := &wire.Question{Table: uint64(id), Key: uint64(key)}
	q := &Inquiry{
		Own: c.describeRow(now, question), copy: c, number: c.node.sessions.Add(1),
		answers: map[string]*wire.Answer{}, all: make(chan struct{}),
	}
	c.inquiries = append(c.inquiries, q)
	for _, peer := range c.node.connected() {
		if peer.remote.Role == Relay && slices.Contains(relays, peer.remote.Name) {
			q.awaited = append(q.awaited, peer)
			peer.postIfRoom(session{c, peer, q.number}.address(&wire.Message{Body: &wire.Message_Question{Question: question}}))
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
	q.copy.mu.Lock()
	defer q.copy.mu.Unlock()
	q.copy.inquiries = without(q.copy.inquiries, q)
	return q.answers
}

func (c *Copy) answer(now time.Duration, asked session, question *wire.Question) {
	if asked.peer.remote.Role == Origin {
		asked.peer.postIfRoom(asked.address(&wire.Message{Body: &wire.Message_Answer{Answer: c.describeRow(now, question)}}))
	}
}

func (c *Copy) heard(peer *Peer, number uint64, answer *wire.Answer) {
	if q := first(c.inquiries, func(q *Inquiry) bool { return q.number == number }); q != nil && q.release(peer) {
		q.answers[peer.remote.Name] = answer
	}
}

// release stops waiting for a peer, and reports whether it was awaited. The copy's lock is held.
func (q *Inquiry) release(peer *Peer) bool {
	if !slices.Contains(q.awaited, peer) {
		return false
	}
	if q.awaited = without(q.awaited, peer); len(q.awaited) == 0 {
		close(q.all)
	}
	return true
}

func (c *Copy) describeRow(now time.Duration, question *wire.Question) *wire.Answer {
	rows, id, key := c.partition.Rows, row.Table(question.Table), row.Key(question.Key)
	held := rows.Get(rows.Existing(id), key)
	answer := &wire.Answer{Version: uint64(held.Version), Found: !held.Deleted(), AgeMs: ageSince(now, c.asOf()).Milliseconds()}
	for _, region := range c.regions {
		// A relay keeps a feed for a while after another site has taken over, and nothing waits in that.
		if since, lacks := region.feed.Lacks(id, key); lacks && (region.session != nil || c.options.Self.Role == Origin) {
			answer.Waits = append(answer.Waits, &wire.Wait{Region: region.site, AgeMs: ageSince(now, since).Milliseconds()})
		}
	}
	return answer
}
