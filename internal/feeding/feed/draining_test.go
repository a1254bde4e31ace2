package feed

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// stream is an origin whose trainer writes a few rows in each tick, and regions whose links carry so many bytes in one.
// Its target is a minute, so the age limit is 30 ticks.
type stream struct {
	*region
	links []*streamLink
	// versions lists each row's changes.
	versions map[row.Key][]row.Version
	scratch  Scratch
	decoder  coding.Decoder
}

type streamLink struct {
	*hop
	bytesInTick, credit int
}

const (
	streamTick = 10 * time.Millisecond
	// rowsInTick take about 1,300 bytes.
	rowsInTick = 10
)

func newStream(t *testing.T, bytesInTick ...int) *stream {
	s := &stream{region: &region{deltaPair: newDeltaPair(t)}, versions: map[row.Key][]row.Version{}}
	s.feed.Close()
	s.version, s.now = 1, time.Second
	s.train(s.from, 0, s.version, 0.1)
	s.from.Rows.Advance(s.version)
	for _, bytes := range bytesInTick {
		link := s.connect(s.from.NewFeed(sharedOptions), newDeltaPair(t).to, func(*wire.Subscribe) {})
		link.drain()
		link.sender.feed.TakeSent()
		s.links = append(s.links, &streamLink{hop: link, bytesInTick: bytes})
	}
	return s
}

// write lets a tick pass, and commits so many writes to the first rows.
func (s *stream) write(writes int, amongRows uint64) {
	s.now += streamTick
	s.from.Timeline.Add(frontier.Mark{Version: s.version, AsOf: s.now})
	s.version++
	table := s.from.Rows.Table(deltaTable)
	for range writes {
		key := deltaTable.Key(s.random.Uint64N(amongRows))
		weights := weight.Unpack(nil, row.FP16, s.from.Rows.Get(table, key).Value)
		for i := range weights {
			weights[i] += float32(0.001 * s.random.NormFloat64())
		}
		written := row.Row{Key: key, Version: s.version, Value: weight.Pack(nil, row.FP16, weights)}
		s.from.Merge(table, written, Arrival{Now: s.now, Born: s.now})
		s.versions[key] = append(s.versions[key], s.version)
	}
	s.from.Rows.Advance(s.version)
	s.from.LimitSharing(s.now)
}

// carry gives a link its turns for one tick. A block that does not decode fails the test.
func (s *stream) carry(link *streamLink) {
	pace := Pace{Bytes: 1 << 10, BytesPerSecond: float64(link.bytesInTick) / streamTick.Seconds()}
	for link.credit += link.bytesInTick; link.credit > 0; {
		messages := link.sender.Next(s.now, pace, &s.scratch, nil)
		if len(messages) == 0 {
			link.credit = 0
		}
		for _, message := range messages {
			link.credit -= len(message.GetRows().GetBlock())
			if _, err := link.receiver.Handle(Context{Now: s.now, Decoder: &s.decoder}, message); err != nil {
				s.Fatal(err)
			}
		}
	}
}

func (s *stream) run(ticks, writesInTick int) {
	for range ticks {
		s.write(writesInTick, deltaRows)
		for _, link := range s.links {
			s.carry(link)
		}
	}
}

// checkFrontier holds a region to the frontier that it could be promised.
func (s *stream) checkFrontier(link *streamLink) {
	promised, rows := link.sender.feed.Frontier(), link.to.Rows
	for key, versions := range s.versions {
		held := rows.Get(rows.Table(deltaTable), key).Version
		for i := len(versions) - 1; i >= 0 && versions[i] > held; i-- {
			if versions[i] <= promised {
				s.Fatalf("the frontier is %d, but version %d of a row has not arrived", promised, versions[i])
			}
		}
	}
}

func TestABacklogDrainsBesideSharedBlocks(t *testing.T) {
	s := newStream(t, 1500)
	feed := s.links[0].sender.feed
	s.run(1, 1500)
	s.run(100, rowsInTick)
	if !feed.Sharing() || feed.pendingRows() < 300 {
		t.Fatalf("a second after a burst, sharing is %v and %d rows are pending", feed.Sharing(), feed.pendingRows())
	}
	s.run(1500, rowsInTick)
	if sent := feed.TakeSent(); feed.hasPendingRows() || sent.Own > sent.Shared/4 {
		t.Errorf("after a quarter of the target, %d rows are pending and %+v were sent", feed.pendingRows(), sent)
	}
}

func TestASessionThatWasHeldUpStaysOnSharedBlocks(t *testing.T) {
	s := newStream(t, 1600)
	s.run(20, rowsInTick)
	for range 45 {
		s.write(rowsInTick, deltaRows)
	}
	s.run(400, rowsInTick)
	if sent := s.links[0].sender.feed.TakeSent(); sent.Own > 0 || !s.links[0].sender.Idle() {
		t.Errorf("%+v were sent, and idle is %v", sent, s.links[0].sender.Idle())
	}
}

func TestAnOverloadedLinkKeepsToItsBacklog(t *testing.T) {
	s := newStream(t, 500)
	feed := s.links[0].sender.feed
	s.run(100, rowsInTick)
	feed.TakeSent()
	s.run(600, rowsInTick)
	if sent := feed.TakeSent(); sent.Shared > 0 {
		t.Errorf("%+v were sent", sent)
	}
}

func TestALinkThatIsALittleTooThinLetsNoRowWaitInOrderOfArrival(t *testing.T) {
	s := newStream(t, 960)
	feed := s.links[0].sender.feed
	for range 1500 {
		s.run(1, rowsInTick)
		if feed.hasUnsentShared() && s.now-s.from.shared.Oldest(feed.shared.cursor).Logged > s.from.ageLimit()+3*streamTick {
			t.Fatalf("at %v a change is over the age limit", s.now)
		}
	}
	if sent := feed.TakeSent(); sent.Own < sent.Shared {
		t.Errorf("%+v were sent", sent)
	}
}

func TestAWideLinkWhoseTurnsShrinkGoesOnSharing(t *testing.T) {
	o := newSharingOrigin(t)
	wide := Pace{Bytes: 64 << 10, BytesPerSecond: 16e6}
	o.east.sender.Next(o.now, wide, new(Scratch), nil)
	o.commit()
	o.west.sender.Next(o.now, wide, new(Scratch), nil)
	o.east.sender.Next(o.now, Pace{Bytes: 8 << 10, BytesPerSecond: 2e6}, new(Scratch), nil)
	if !o.east.sender.feed.Sharing() {
		t.Error("a block that takes a few milliseconds ended the sharing")
	}
}

func TestRegionsThatLeaveAndJoinWithBacklogsMissNoChange(t *testing.T) {
	s := newStream(t, 1600, 1600, 2400)
	random := rand.New(rand.NewPCG(3, 4))
	besideBacklog := 0
	for range 2500 {
		s.write(rowsInTick, 1+random.Uint64N(300))
		for _, link := range s.links {
			feed := link.sender.feed
			switch chance := random.IntN(100); {
			case chance < 3:
				feed.stopSharing(s.now)
			case chance < 75:
				s.carry(link)
			}
			s.checkFrontier(link)
			if feed.Sharing() && feed.hasPendingRows() {
				besideBacklog++
			}
		}
	}
	s.run(100, 0)
	for _, link := range s.links {
		s.checkFrontier(link)
		if !link.sender.Idle() {
			t.Error("a region never catches up")
		}
	}
	if besideBacklog < 50 {
		t.Errorf("a feed shared beside a backlog in only %d ticks", besideBacklog)
	}
}

func TestAuditsReadNoFasterThanTheirNodeMay(t *testing.T) {
	r := newRegion(t)
	host := r.local(r.relay, newDeltaPair(t).to)
	host.drain()
	r.relay.account.memory.partitions.Store(auditedRowsPerSecond / (deltaRows / 5)) // so this one should take 5 s
	host.sender.Audit()
	for ; host.sender.Auditing() && r.now < time.Minute; r.now += streamTick {
		r.relay.StepJointAudit(r.now)
		host.inFlight = host.sender.Next(r.now, Pace{Bytes: 6 << 10, BytesPerSecond: 1e9, Serving: true}, new(Scratch), nil)
		host.deliver()
	}
	if r.now < 2*time.Second || r.now > 6*time.Second {
		t.Errorf("the audit took %v", r.now)
	}
}
