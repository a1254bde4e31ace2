package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/trust"
)

const (
	// maxCopies is the most hosts asked for one row, but see triesAllowed, so that a region that
	// refuses everything does not multiply its own load by its size.
	maxCopies = 4
	// provenCopies is how many of those, the last, are kept for proven hosts, so that false listings cannot use up all.
	provenCopies = 2
	// mostFoundDead is how many tries do not count, if each finds a host out of reach that was not known to be. They load nobody.
	mostFoundDead = 16
	// avoidFor is how long a host that failed or stalled is asked last. After that
	// one lookup tries it, and the rest follow only if that is answered in time.
	avoidFor = time.Second
)

// lookup is one call of Reader.Lookup. Only the calling goroutine touches it.
type lookup struct {
	routes     *routes
	hedgeDelay *hedgeDelay
	rows       results
	*workspace
	refusing   map[*server]bool // the hosts that are ready only for other models
	except     []*server        // the hosts that count as asked from the start
	turn       int              // picks among equally good hosts
	unanswered int
	waiting    []*request
	failures   []error
	// turns is nil if the rows fit in one call.
	turns hostTurns
	// discard is that of [Buffers], or nil.
	discard *atomic.Bool
	// deadline is zero if there is none.
	deadline time.Time
	// isHasty says that its timeout would be no news of its hosts; see [usualTimeout].
	isHasty bool
	// inline is the requests that the calling goroutine has sent itself, which it does while sendsInline is set.
	inline      []*request
	sendsInline bool
	// These are for the goroutines of the other requests, and nil until there is one.
	background    context.Context
	endBackground context.CancelFunc
	finished      chan *request
	// answered is the requests whose rows were taken.
	answered []*request
	// askedAgain says that rows have become outdated in this lookup, and were asked for again.
	askedAgain bool
	// unreachable is the hosts whose connection was down.
	unreachable []*server
	// foundDead is those of them that were not silent when they were asked.
	foundDead []*server
}

// request asks one host for some of a lookup's rows.
type request struct {
	positions []int     // in the lookup
	asked     []*server // for these rows so far; the last is this request's
	sent      time.Time // or, while it is held, when it was made
	// held says that its call has not begun, because its host is full.
	held bool
	// dueAt is when it counts as slow, and after that when to look again for a host to ask, or for rows to renew.
	dueAt time.Time
	// heft is that of all the rows that its host may answer for first, and turns is nil if the lookup fits in one call.
	heft     time.Duration
	turns    *semaphore.Weighted
	hedged   bool // the rows have been passed on to other hosts
	repeated bool // its host has refused these rows, with others
	apart    bool // it is for one partition, of an answer that became outdated
	// wasSilent says that its host was, when it was sent.
	wasSilent bool
	// unplaced is the positions for which there was no other host at the time.
	unplaced []int
	// ageing says that its answer has used up half of its time, so that a newer one is wanted.
	ageing bool

	call   hostCall
	answer hostAnswer
	err    error
}

func newLookup(ctx context.Context, view *routes, hedgeDelay *hedgeDelay, rows results) *lookup {
	l := &lookup{
		routes: view, hedgeDelay: hedgeDelay, rows: rows, workspace: takeWorkspace(ctx, rows, len(view.holders)),
		turn: rand.Int(), unanswered: rows.count(), refusing: view.refusingHosts(rows),
	}
	if rows.fitInOneCall(l.positions) < len(l.positions) {
		l.turns = hostTurns{}
	}
	return l
}

func (l *lookup) run(ctx context.Context) error {
	defer l.abandon(ctx)
	l.deadline, _ = ctx.Deadline()
	l.sendsInline = l.rows.isSmall()
	l.ask(ctx, l.positions, &request{asked: l.except})
	l.sendsInline = false
	l.rows.allocate() // while the hosts work
	l.awaitInline(ctx)
	for again := true; again; {
		l.wait(ctx)
		if l.isDiscarded() {
			return context.Canceled
		}
		again = l.askAgainForOutdated(ctx)
	}
	if l.unanswered == 0 {
		return nil
	}
	return fmt.Errorf("no answer for %d of %d rows: %w", l.unanswered, l.rows.count(), errors.Join(append(l.failures, ctx.Err())...))
}

// askAgainForOutdated is for rows that became outdated while the lookup waited for others. It reports whether it asked for any.
//
// More can become outdated during the next wait, and take healthy rows with them. So an answer for several partitions always earns
// another try. The tries are apart, as is all that follows from them, and those earn one only the first time. So this ends.
func (l *lookup) askAgainForOutdated(ctx context.Context) (asked bool) {
	for _, r := range l.forgetOutdated() {
		spent := r.apart && l.askedAgain
		if !spent && ctx.Err() == nil {
			l.askApart(ctx, r.positions, []*server{r.host()})
			asked = true
		}
	}
	l.askedAgain = true
	return asked
}

// wait takes answers until none is needed, or none can come.
func (l *lookup) wait(ctx context.Context) {
	for l.unanswered > 0 && slices.ContainsFunc(l.waiting, l.isAwaited) && ctx.Err() == nil {
		first := slices.MinFunc(l.waiting, func(a, b *request) int { return a.dueAt.Compare(b.dueAt) })
		select {
		case <-ctx.Done():
		case r := <-l.finished:
			l.finish(ctx, r)
		case <-time.After(time.Until(first.dueAt)):
			l.reviewDue(ctx, time.Now())
		}
	}
}

// reviewDue asks other hosts for the rows of slow requests, as far as the budget allows, and renews old answers.
func (l *lookup) reviewDue(ctx context.Context, now time.Time) {
	for _, r := range slices.Clone(l.waiting) {
		switch {
		case r.dueAt.After(now) || ctx.Err() != nil:
		case r.held:
			l.reviewHeld(ctx, r, now)
		default:
			r.dueAt = now.Add(l.patience(r, now))
			if !r.hedged && l.mayAskOthers(r, now) {
				r.host().noteSilence()
				l.passOn(ctx, r)
			}
		}
	}
	l.renew(ctx)
}

// patience is how long a request may take from now before it counts as slow.
func (l *lookup) patience(r *request, now time.Time) time.Duration {
	left := time.Duration(math.MaxInt64)
	if !l.deadline.IsZero() {
		left = l.deadline.Sub(now)
	}
	return l.hedgeDelay.waitWithin(r.heft, left)
}

// isAwaited reports whether a request is for a row that the lookup lacks. No lookup waits only to renew one.
func (l *lookup) isAwaited(r *request) bool {
	return slices.ContainsFunc(r.positions, func(i int) bool { return l.sources[i] == nil })
}

func (l *lookup) has(i int) bool { return i < len(l.sources) && l.sources[i] != nil }

func (l *lookup) isDiscarded() bool { return l.discard != nil && l.discard.Load() }

func (l *lookup) wants(i int) bool { return l.sources[i] == nil || l.sources[i].ageing }

// renew asks again for rows before their validity ends, since the wait for others may leave no time afterwards.
// They are kept until a newer answer comes.
func (l *lookup) renew(ctx context.Context) {
	for _, r := range l.answered {
		if r.ageing || !r.answer.validity.halfGone(r.sent) || ctx.Err() != nil {
			continue
		}
		r.ageing = true
		if held := l.stillFrom(r); len(held) > 0 {
			l.send(ctx, request{positions: held, sent: time.Now(), asked: []*server{r.host()}, apart: r.apart})
		}
	}
	l.answered = slices.DeleteFunc(l.answered, func(r *request) bool { return r.ageing && !l.hasAnyFrom(r) })
}

// stillFrom returns the positions that have a request's answer, and no later one.
func (l *lookup) stillFrom(r *request) []int {
	return slices.DeleteFunc(slices.Clone(r.positions), func(i int) bool { return l.sources[i] != r })
}

func (l *lookup) hasAnyFrom(r *request) bool {
	return slices.ContainsFunc(r.positions, func(i int) bool { return l.sources[i] == r })
}

// ask sends each wanted row to the best of its hosts that an earlier request has not tried. It returns those that have none.
func (l *lookup) ask(ctx context.Context, positions []int, earlier *request) (unplaced []int) {
	now, before := time.Now(), earlier.asked
	// shareOf is 1 + the place in hosts and sizes of each partition's host, or 0 until that is chosen.
	shareOf := make([]int32, len(l.routes.holders))
	var hosts []*server
	var sizes []int
	for done, i := range positions {
		if endsPass(ctx, done) {
			return nil
		}
		if !l.wants(i) {
			continue
		}
		p := l.partitions[i]
		if shareOf[p] == 0 {
			host := l.choose(now, p, before)
			if !slices.Contains(hosts, host) {
				hosts = append(hosts, host)
				sizes = append(sizes, 0)
			}
			shareOf[p] = int32(1 + slices.Index(hosts, host))
		}
		sizes[shareOf[p]-1]++
	}
	shares := make([][]int, len(hosts))
	for s, size := range sizes {
		shares[s] = l.newList(size)
	}
	for done, i := range positions {
		if endsPass(ctx, done) {
			return nil
		}
		if l.wants(i) {
			s := shareOf[l.partitions[i]] - 1
			shares[s] = append(shares[s], i)
		}
	}
	for s, host := range hosts {
		if host == nil {
			unplaced = shares[s]
			continue
		}
		l.send(ctx, request{positions: shares[s], sent: now, asked: append(slices.Clip(before), host), apart: earlier.apart})
	}
	if unplaced != nil && len(before) == 0 {
		l.failures = append(l.failures, errors.New("the relays know of no host that holds them: start a host for each shard"))
	}
	return unplaced
}

// choose prefers hosts that are thought to be well, and spreads lookups evenly over them.
// The last resort is a second try of those that were out of reach.
func (l *lookup) choose(now time.Time, p partition.ID, before []*server) *server {
	well := make([]*server, 0, 8) // on the stack
	var doubtful, refusing []*server
	for _, host := range l.routes.holders[p] {
		switch until := host.avoidUntil.Load(); {
		case slices.Contains(before, host):
		case l.refusing[host]:
			refusing = append(refusing, host)
		case host.ready.Load() && (until == nil || now.After(*until)):
			well = append(well, host)
		default:
			doubtful = append(doubtful, host)
		}
	}
	if !slices.ContainsFunc(doubtful, func(host *server) bool { return host.ready.Load() }) && len(well) == 0 {
		doubtful = append(doubtful, refusing...)
	}
	if len(before) >= maxCopies-provenCopies {
		if proven := provenOf(well); len(proven) > 0 {
			well = proven
		} else if proven := provenOf(doubtful); len(proven) > 0 {
			well = proven
		}
	}
	if len(well) == 0 {
		well = likeliest(doubtful, p)
	}
	if len(well) > 0 && len(before) < l.triesAllowed(before) {
		return l.sparest(well, now)
	}
	for i, host := range before {
		askedOnce := slices.Index(before, host) == i && !slices.Contains(before[i+1:], host)
		if askedOnce && slices.Contains(l.unreachable, host) {
			return host
		}
	}
	return nil
}

// likeliest picks among hosts of which none is well, and which may be more than a lookup can try. First come
// those that are not known to refuse the partition, and then the one that has had the longest to recover.
func likeliest(hosts []*server, p partition.ID) []*server {
	var likely, rested []*server
	var since time.Time
	for _, host := range hosts {
		switch last := host.refusal.Load(); {
		case last == nil || host.ready.Load() || slices.Contains(last.ready, uint32(p)):
			likely = append(likely, host)
		case rested == nil || last.at.Before(since):
			rested, since = []*server{host}, last.at
		}
	}
	if likely == nil {
		return rested
	}
	return likely
}

// triesAllowed gives back the tries that found a host dead, and those that went to relays which have never
// answered. Those were preferred on no evidence that they are alive, and must not take the place of hosts that are.
func (l *lookup) triesAllowed(before []*server) int {
	dead, guesses := 0, 0
	for _, host := range before {
		if slices.Contains(l.foundDead, host) {
			dead++
		} else if host.isRelay.Load() && !host.answered.Load() {
			guesses++
		}
	}
	return maxCopies + min(dead, mostFoundDead) + min(guesses, provenCopies)
}

// provenOf returns those that are proven and ready.
func provenOf(hosts []*server) []*server {
	return slices.DeleteFunc(slices.Clone(hosts), func(host *server) bool { return !host.proven() || !host.ready.Load() })
}

// send makes as many calls as a request needs, which as a rule is one.
func (l *lookup) send(ctx context.Context, whole request) {
	whole.heft = l.rows.heft(whole.positions)
	if l.turns != nil {
		l.turns.join(&whole)
	}
	for rest := whole.positions; len(rest) > 0 && (l.turns == nil || ctx.Err() == nil); {
		fit := l.rows.fitInOneCall(rest)
		part := whole
		part.positions, rest = rest[:fit], rest[fit:]
		l.waiting = append(l.waiting, &part)
		l.callIfRoom(ctx, &part, whole.sent)
	}
}

// call makes one call of a request.
func (l *lookup) call(ctx context.Context, r *request, mayBeInline bool) {
	if r.host().avoidUntil.Load() != nil {
		r.host().avoid(r.sent)
	}
	r.wasSilent = r.host().isSilent()
	host, q, turns := r.host(), l.rows.question(r.positions), r.turns
	q.ReleasesRevision = l.routes.releases.revision
	if askedBefore := slices.Index(r.asked, host) < len(r.asked)-1; askedBefore || turns != nil {
		l.inBackground(ctx, r, func(ctx context.Context) (hostAnswer, error) {
			if turns != nil {
				if err := turns.Acquire(ctx, 1); err != nil {
					return hostAnswer{}, err
				}
				defer turns.Release(1)
			}
			if askedBefore {
				return host.lookUpAfresh(ctx, q)
			}
			return beginCall(ctx, host.direct, host.connection, host.region, q).finish(ctx)
		})
		return
	}
	r.call = beginCall(ctx, host.direct, host.connection, host.region, q)
	if mayBeInline && r.call.sendInline() {
		l.inline = append(l.inline, r)
		return
	}
	l.inBackground(ctx, r, r.call.finish)
}

// lookUpAfresh uses a connection of its own. gRPC fails calls
// between its attempts to connect, in which time a host may have come back.
func (s *server) lookUpAfresh(ctx context.Context, q question) (hostAnswer, error) {
	connection, err := dial(trust.Host, addressOf(s.connection), s.options)
	if err != nil {
		return hostAnswer{}, err
	}
	defer connection.Close()
	rows, err := lookUpByGRPC(ctx, connection, s.region, q)
	if err == nil {
		s.connection.ResetConnectBackoff()
	}
	return rows, err
}

// finish takes an answer's rows, unless another host was quicker with them.
func (l *lookup) finish(ctx context.Context, r *request) {
	now := time.Now()
	l.noteLoad(ctx, r, now)
	l.stopWaiting(r)
	l.noteState(r)
	if r.err != nil {
		l.failures = append(l.failures, r.err)
		if status.Code(r.err) == codes.Unavailable {
			l.unreachable = append(l.unreachable, r.host())
		}
		l.askAgainForWhatIsReady(ctx, r)
		switch {
		case r.hedged:
			// It was slow before it failed. Only now has its host become one to dial afresh.
			l.ask(ctx, r.unplaced, r)
		case !isOverload(r.err) || l.mayAskOthers(r, now):
			l.passOn(ctx, r)
		}
		return
	}
	if !r.host().answered.Load() {
		r.host().answered.Store(true)
	}
	l.hedgeDelay.learn(now.Sub(r.sent), max(r.heft, 1))
	if !r.hedged && r.host().avoidUntil.Load() != nil {
		r.host().avoidUntil.Store(nil)
	}
	if r.host().givenUp.Load() != nil {
		r.host().givenUp.Store(nil)
	}
	l.rows.take(r.positions, r.answer, func(i int) bool {
		if !l.wants(i) || l.isDiscarded() {
			return false
		}
		if l.sources[i] == nil {
			l.unanswered--
		}
		l.sources[i] = r
		return true
	})
	r.answer.recycle()
	l.answered = append(l.answered, r)
}

// noteState records what the end of a request says of its host.
func (l *lookup) noteState(r *request) {
	switch notReady, refused := errors.AsType[*NotReadyError](r.err); {
	case refused && !notReady.late:
		r.host().refusal.Store(&refusal{at: time.Now(), ready: notReady.ready})
	case !refused && status.Code(r.err) == codes.Unavailable:
		r.host().noteSilence()
		if !r.wasSilent {
			l.foundDead = append(l.foundDead, r.host())
		}
	case !refused && r.err != nil:
		r.host().refusal.Store(&refusal{at: time.Now()}) // or it would keep its turn for ever
	case r.host().isSilent():
		r.host().refusal.Store(nil)
	}
}

// askAgainForWhatIsReady takes out of a refused request the rows that its host could answer for, and sends those to it again.
// A host refuses a call whole, so without this a shard would be down once each of its hosts refused some partition.
// Each such request is smaller than the last, so this ends.
func (l *lookup) askAgainForWhatIsReady(ctx context.Context, r *request) {
	refusal, refused := errors.AsType[*NotReadyError](r.err)
	if refused && refusal.late && !r.apart {
		l.askApart(ctx, r.positions, r.asked)
		r.positions = nil
	}
	if !refused || len(refusal.ready) == 0 {
		return
	}
	isReady := make([]bool, len(l.routes.holders))
	for _, p := range refusal.ready {
		if int(p) < len(isReady) {
			isReady[p] = true
		}
	}
	var ready, rest []int
	for _, i := range r.positions {
		if isReady[l.partitions[i]] {
			ready = append(ready, i)
		} else {
			rest = append(rest, i)
		}
	}
	// With no rest, the host has become ready since it refused. It gets one more try.
	if len(ready) > 0 && (len(rest) > 0 || !r.repeated) {
		r.positions = rest
		l.send(ctx, request{positions: ready, sent: time.Now(), asked: r.asked, repeated: true, apart: r.apart})
	}
}

// askApart asks a host again for the rows of an answer that is outdated, with a request for each partition.
// An answer lasts only as long as its stalest partition, which must not take the others with it again.
func (l *lookup) askApart(ctx context.Context, positions []int, asked []*server) {
	shares := map[partition.ID][]int{}
	for _, i := range positions {
		if l.wants(i) {
			p := l.partitions[i]
			shares[p] = append(shares[p], i)
		}
	}
	for _, share := range shares {
		l.send(ctx, request{positions: share, sent: time.Now(), asked: asked, apart: true})
	}
}

// forgetOutdated gives up the rows that may have passed the bound while the lookup waited for others, and returns their requests, each with only those positions.
func (l *lookup) forgetOutdated() (outdated []*request) {
	for _, r := range l.answered {
		err := r.answer.validity.check(r.answer.Host)
		if err == nil {
			continue
		}
		if r.positions = l.stillFrom(r); len(r.positions) > 0 {
			l.failures = append(l.failures, err)
			l.rows.forget(r.positions)
			for _, i := range r.positions {
				l.sources[i] = nil
			}
			l.unanswered += len(r.positions)
			outdated = append(outdated, r)
		}
	}
	l.answered = slices.DeleteFunc(l.answered, func(r *request) bool { return slices.Contains(outdated, r) })
	return outdated
}

// passOn asks other hosts for the rows of a request that failed or is slow.
func (l *lookup) passOn(ctx context.Context, r *request) {
	if r.hedged || ctx.Err() != nil {
		return
	}
	r.hedged = true
	r.host().avoid(time.Now())
	r.unplaced = l.ask(ctx, r.positions, r)
}

func (s *server) avoid(now time.Time) { s.avoidUntil.Store(new(now.Add(avoidFor))) }

func (r *request) host() *server { return r.asked[len(r.asked)-1] }
