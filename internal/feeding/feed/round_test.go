package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

// newHostBehind returns the session of a host that has fallen off the log, and lacks every row.
func (r *region) newHostBehind() *hop {
	host := r.newHost()
	for host.sender.Forwarding() {
		r.publish()
	}
	return host
}

// passTime lets a copy tick for a while, in steps that are shorter than its epochs.
func (r *region) passTime(length time.Duration, copies ...*Partition) {
	for end := r.now + length; r.now < end; r.now += r.relay.planner.Target() / epochsPerTarget / 2 {
		for _, p := range copies {
			p.Step(r.now)
		}
	}
}

// Bugs 1331 and 1332: each such host had a backlog of its own, in which every imported row was recorded.
func TestHostsThatAreOffTheLogCostTheirRelayNothingWhileTheyWait(t *testing.T) {
	memoryWith := func(hosts int) int64 {
		r := newRegion(t)
		var behind []*hop
		for range hosts {
			behind = append(behind, r.newHost())
			behind[len(behind)-1].sender.TakeWork()
		}
		r.relay.Settle(0)
		before := r.relay.account.used
		for range 12 {
			r.publish()
			for _, host := range behind {
				host.yields, host.raw = true, 0
				if !host.sender.Forwarding() {
					host.turn()
				}
				if host.expectNoBacklog(); host.raw > 16 || host.sender.TakeWork() > 0 {
					t.Fatal("a session that must yield has gone through rows")
				}
			}
		}
		if !r.relay.onlyLogs(&Arrival{block: new(loggedBlock)}) || len(r.relay.log.readers) > 0 {
			t.Fatal("a live row still makes work for each host")
		}
		r.relay.Settle(0)
		used := r.relay.account.used - before
		behind[0].yields = false
		behind[0].drain()
		return used
	}
	if one, many := memoryWith(1), memoryWith(6); many > one+one/100 {
		t.Errorf("the feeds grow by %d bytes with one host behind, and %d with six", one, many)
	}
}

// In a mesh another feed does record each row, so the relay goes past every feed with it.
func TestARelayThatFeedsAnotherRegionRecordsNothingForAHostThatIsOffTheLog(t *testing.T) {
	r := newRegion(t)
	host := r.newHostBehind()
	r.relay.NewFeed(Options{Policy: priority.OldestFirst, Delta: true})
	r.publish()
	host.expectNoBacklog()
	host.drain()
}

func TestASessionThatWaitsShowsThatItIsAlive(t *testing.T) {
	r := newRegion(t)
	host := r.newHostBehind()
	host.yields = true
	r.now += longestSilence
	if host.turn(); host.raw == 0 || host.raw > 16 {
		t.Errorf("it was sent %d bytes", host.raw)
	}
}

// The frontier is far behind the rows, as on a full link, so no version says which rows the host has.
func TestAHostThatWasAwayForLongerThanTheLogIsSentOnlyWhatChanged(t *testing.T) {
	for _, name := range []string{"the same relay", "its sibling"} {
		r := newPairedRegion(t)
		r.host.check = func() {}
		change := func(first uint64) {
			r.version++
			r.train(r.from, first, r.version, 0.1)
			for _, h := range []*hop{r.imported, r.there, r.back} {
				h.drain()
			}
		}
		for i := range uint64(10) {
			change(i * deltaRows)
			r.host.drain()
		}
		r.passTime(time.Second, r.relay, r.sibling)
		r.version++
		r.from.Merge(r.from.Rows.Table(deltaTable), row.Row{Key: 1, Version: r.version}, Arrival{})
		for _, h := range []*hop{r.imported, r.there, r.back, r.there, r.host} {
			h.drain()
		}
		r.relay.Step(r.now)
		r.moveHost(map[string]*Partition{"the same relay": r.relay, "its sibling": r.sibling}[name], func() {
			change(3 * deltaRows)
			r.passTime(keepFor+time.Second, r.relay, r.sibling)
		})
		r.host.check = func() {}
		if r.host.sender.Rejoined() || r.host.sender.Comparing() {
			t.Fatalf("at %s the session is %v, and began as %v", name, r.host.sender.State(), r.host.sender.Beginning())
		}
		r.host.drain()
		if sent, read := r.host.raw/deltaTable.Width(), r.host.sender.TakeWork(); sent > deltaRows*11/10 || read > deltaRows*12/10 {
			t.Errorf("%s read %d rows and sent about %d, and %d had changed", name, read, sent, deltaRows)
		}
		r.version++
		r.train(r.from, 0, r.version, 0.001)
		r.imported.drain()
		r.there.drain()
		r.host.raw = 0
		r.host.expectOnlyForwarded()
	}
}

// Bug 1791. A session gets another turn at once only if its last one sent or did something.
func TestARoundReportsItsWorkOnSmallTablesThatHaveNotChanged(t *testing.T) {
	r := newRegion(t)
	for i := range 1000 {
		id := row.NewTable(fmt.Sprint("small-", i), row.FP16, 128)
		r.relay.Merge(r.relay.Rows.Table(id), row.Row{Key: 1, Version: r.version + 1, Value: make([]byte, id.Width())}, Arrival{})
	}
	host := r.local(r.relay, newDeltaPair(t).to)
	host.check = func() {}
	host.settle()
	r.passTime(time.Minute, r.relay)
	host.sender.leaveLog(outrunByLog)
	for turn := 0; !host.sender.Forwarding(); turn++ {
		host.sender.TakeWork()
		if host.turn(); host.sender.round != nil && host.sender.TakeWork() == 0 {
			t.Fatalf("turn %d reports no work, and %d tables are left", turn, len(host.sender.round.tables))
		}
	}
}

// Such a table is neither in the fill, which was planned when the session opened, nor in its tail, which begins with its turn.
func TestAFillThatHadToWaitBringsATableThatCameMeanwhile(t *testing.T) {
	r := newRegion(t)
	to := newDeltaPair(t).to
	receiver, request := to.Subscribe()
	to.AskToRejoin(request)
	receiver.AskForFill(request)
	r.relay.KeepLog()
	sender := r.relay.NewFeed(Options{Policy: priority.OldestFirst, Eager: true}).Open(r.now, request)
	if sender.forwarding != awaitingFill {
		t.Fatal("the session does not wait for a fill")
	}
	late := row.NewTable("late", row.FP16, 128)
	r.relay.Merge(r.relay.Rows.Table(late), row.Row{Key: 1, Version: r.version + 1, Value: make([]byte, late.Width())}, Arrival{})
	(&hop{T: t, now: &r.now, from: r.relay, to: to, receiver: receiver, sender: sender}).drain()
}

func TestAHostWhosePositionIsForgottenIsCompared(t *testing.T) {
	r := newPairedRegion(t)
	r.moveHost(r.relay, func() {
		r.publish()
		r.passTime(4*r.relay.planner.Target(), r.relay)
		r.publish()
		r.passTime(time.Second, r.relay)
	})
	if !r.host.sender.Comparing() {
		t.Error("it is not compared")
	}
	r.host.drain()
}

func TestARoundThatWaitsUntilTheStampsHaveComeRoundMissesNothing(t *testing.T) {
	r := newRegion(t)
	host := r.newHostBehind()
	for range 5 {
		r.passTime(r.relay.planner.Target()/2, r.relay)
		r.version++
		r.train(r.from, uint64(r.version)*deltaRows, r.version, 0.1)
		r.imported.drain()
	}
	host.drain()
}

// Raw rows are about twice the size, so this connection cannot carry them as fast as they change.
func TestAReceiverCatchesUpWithATenthMoreRoomThanTheBlocksTake(t *testing.T) {
	r := newRegion(t)
	host := r.newHostBehind()
	host.narrow = true
	host.turn()
	r.imported.raw, host.raw = 0, 0
	for rounds := 0; !host.sender.Forwarding(); rounds++ {
		if rounds == 40 {
			t.Fatalf("the host's frontier is at %d of %d", host.to.Rows.Frontier, r.version)
		}
		r.publish()
		for host.raw+host.forwarded < r.imported.raw*11/10 && !host.sender.Idle() {
			host.turn()
		}
	}
	host.drain()
	if once := deltaRows * (deltaTable.Width() + keyAndVersionBytes); host.raw > once {
		t.Errorf("%d bytes went raw, where all rows take %d", host.raw, once)
	}
}

// newHostWithRecodedBlocks returns the session of a host that is half way through a round, and has yet to be sent a change of every row.
func (r *region) newHostWithRecodedBlocks(strained bool) *hop {
	host := r.newHostBehind()
	host.narrow, host.strained = true, strained
	for range halfOfAFill {
		host.turn()
	}
	r.publish()
	return host
}

func TestASenderThatIsShortOfCPUCodesNoBlockAgain(t *testing.T) {
	for _, strained := range []bool{false, true} {
		host := newRegion(t).newHostWithRecodedBlocks(strained)
		if recoded := len(host.sender.tail.recoded) > 0; recoded == strained {
			t.Errorf("strained: %v, and its blocks are coded again: %v", strained, recoded)
		}
		host.drain()
	}
}

func TestABlockIsCodedAgainForOnlyAFewSessionsAndThenFreed(t *testing.T) {
	r := newRegion(t)
	var hosts []*hop
	for range 2 * mostRecodings {
		hosts = append(hosts, r.newHostBehind())
	}
	for _, host := range hosts {
		host.narrow = true
		host.turn()
	}
	r.publish()
	recodings := 0
	for _, host := range hosts {
		recodings += min(len(host.sender.tail.recoded), 1)
	}
	hosts[0].close()
	for _, host := range hosts[1:] {
		host.drain()
	}
	if recodings != mostRecodings || r.relay.log.recodedBytes != 0 {
		t.Errorf("blocks were coded again for %d sessions, and %d bytes are kept", recodings, r.relay.log.recodedBytes)
	}
}

func TestRowsThatWereCodedAgainAndCannotBeDecodedAreSentRaw(t *testing.T) {
	r := newRegion(t)
	host := r.newHostWithRecodedBlocks(false)
	host.sender.tail.recoded[0].rows.Block[100] ^= 1
	host.drain() // which checks each frontier that is promised
	if count, _ := host.sender.Setbacks(); count < 2 || r.relay.log.recodedBytes != 0 {
		t.Errorf("there were %d setbacks, and %d bytes are kept", count, r.relay.log.recodedBytes)
	}
}

func TestAHostThatNeverGetsBackToTheLogIsStillToldOfProgress(t *testing.T) {
	r := newRegion(t)
	host := r.newHostBehind()
	first := r.version
	for range 200 {
		r.publish()
		host.turn()
	}
	if host.sender.RoundsInVain() < 2 || host.to.Rows.Frontier < first+100 {
		t.Errorf("after %d rounds its frontier is at %d of %d", host.sender.RoundsInVain(), host.to.Rows.Frontier, r.version)
	}
}
