package origin

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// announceEvery is how often a watcher is told what it knows already, so that it can tell silence from no news.
const announceEvery = time.Second

// Each election changes which leaders every node reaches, and each new grid what it has heard from them. If all nodes
// told a thousand watchers of each, that work would starve more leaders. Watchers need it only to find a way round a cut,
// so such news alone waits until the last is reachRestPerWatcher old for each of them, or longestReachRest.
const (
	reachRestPerWatcher = 10 * time.Millisecond
	longestReachRest    = 10 * time.Second
)

// WatchLeaders is part of the PublishService.
func (o *origin) WatchLeaders(request *freshetv1.WatchLeadersRequest, stream freshetv1.PublishService_WatchLeadersServer) error {
	o.checkup.countPublisher(stream.Context(), request.Client)
	o.announcement.watchers.Add(1)
	defer o.announcement.watchers.Add(-1)
	var sent *freshetv1.WatchLeadersResponse
	for {
		changed := o.leadershipChanged.next() // before the leadership is read, so that no change is missed
		news := o.announcement.current(changed, o.announce)
		if request.OnlyChanges && news == sent {
			news = &freshetv1.WatchLeadersResponse{Unchanged: true}
		} else {
			sent = news
		}
		if err := stream.Send(news); err != nil {
			return err
		}
		select {
		case <-stream.Context().Done():
			return nil
		case <-changed:
		case <-time.After(announceEvery - group.TickEvery + clock.UntilTick(group.TickEvery)): // when the node wakes anyway
		}
	}
}

func (o *origin) announce() *freshetv1.WatchLeadersResponse {
	terms, grids := o.leadership()
	origins := config.Addresses(o.watcher.Current().Origin.Nodes)
	news := &freshetv1.WatchLeadersResponse{Terms: terms, Origins: origins, Grids: o.describeGrids(grids)}
	news.Reached, news.ReachedGrids = o.leaders.Reached()
	return news
}

// announcement is the answer that all watchers share, so that a thousand of them do not each work it out.
type announcement struct {
	watchers atomic.Int64

	mu   sync.Mutex
	news *freshetv1.WatchLeadersResponse
	// encoded is the same, for sending.
	encoded *freshetv1.WatchLeadersResponse
	// The answer was last worked out at madeAt, and news last replaced at changedAt.
	madeAt, changedAt time.Duration
	// until is the ring of the bell that outdates news.
	until <-chan struct{}
}

// current returns the same pointer for as long as nothing has changed.
func (a *announcement) current(until <-chan struct{}, announce func() *freshetv1.WatchLeadersResponse) *freshetv1.WatchLeadersResponse {
	a.mu.Lock()
	defer a.mu.Unlock()
	if until == a.until && clock.Now()-a.madeAt < group.TickEvery {
		return a.encoded
	}
	a.update(clock.Now(), announce())
	a.madeAt, a.until = clock.Now(), until
	return a.encoded
}

// update replaces the news by the latest, if that differs in anything that should not wait.
func (a *announcement) update(now time.Duration, latest *freshetv1.WatchLeadersResponse) {
	reached, reachedGrids := latest.Reached, latest.ReachedGrids
	rest := min(time.Duration(a.watchers.Load())*reachRestPerWatcher, longestReachRest)
	if now-a.changedAt < rest {
		latest.Reached, latest.ReachedGrids = a.news.GetReached(), a.news.GetReachedGrids() // only for the comparison
	}
	if proto.Equal(latest, a.news) {
		return
	}
	latest.Reached, latest.ReachedGrids = reached, reachedGrids
	a.news, a.encoded, a.changedAt = latest, preEncoded(latest), now
}

// preEncoded returns a message that has the same bytes on the wire, and takes only a copy to encode.
func preEncoded(news *freshetv1.WatchLeadersResponse) *freshetv1.WatchLeadersResponse {
	bytes, err := proto.Marshal(news)
	if err != nil {
		return news // so that each stream reports the error
	}
	encoded := &freshetv1.WatchLeadersResponse{}
	encoded.ProtoReflect().SetUnknown(bytes)
	return encoded
}

// leadership returns the terms of the groups that this node leads, and the grids if it leads group 0.
func (o *origin) leadership() (terms map[uint32]uint64, grids map[string]grid.Grid) {
	terms = maps.Clone(*o.terms.Load()) // all callers share the map
	if o.steering.isReplaying() {
		delete(terms, 0) // publishers would believe its old grids
	}
	if _, leadsFirstGroup := terms[0]; leadsFirstGroup {
		grids = o.grids()
	}
	return terms, grids
}

// pollLeadership wakes the watchers when this node's leadership changes. If each looked for itself, thousands of idle ones would take whole cores.
//
// Publishes stand still from the start of a handover until their trainers hear of the new leader. So that news does not wait for a tick.
func (o *origin) pollLeadership(ctx context.Context) {
	var lastTerms map[uint32]uint64
	var lastGrids map[string]grid.Grid
	tick, elected := time.NewTimer(0), o.elected.next()
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			tick.Reset(clock.UntilTick(group.TickEvery))
		case <-elected:
			elected = o.elected.next()
			o.groups.Do(o.followTerms)
		}
		if terms, grids := o.leadership(); !maps.Equal(terms, lastTerms) || !maps.Equal(grids, lastGrids) {
			lastTerms, lastGrids = terms, grids
			o.leadershipChanged.ring()
		}
	}
}

// followTerms runs under the node's lock.
func (o *origin) followTerms(node *group.Node, now time.Duration) {
	terms := node.Terms()
	o.terms.Store(&terms)
	o.intake.FollowTerms(now, terms)
}

// bell wakes all who wait for it. Its zero value is ready, and it is safe for concurrent use.
type bell struct {
	mu   sync.Mutex
	rung chan struct{}
}

// next returns a channel that the next ring closes.
func (b *bell) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung == nil {
		b.rung = make(chan struct{})
	}
	return b.rung
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung != nil {
		close(b.rung)
		b.rung = nil
	}
}
