package exporter

import (
	"log/slog"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

const heldLease = 77

// newMember returns a follower's copy. direct says that by its file no other region feeds "east".
func newMember(t *testing.T, direct bool) *Copy {
	options := Options{Regions: []string{"east"}, Options: replica.Options{
		Self:       replica.Identity{Site: "training", Role: replica.Origin, Incarnation: 1},
		Partitions: 1, Target: time.Minute, Log: slog.New(slog.DiscardHandler),
	}}
	if direct {
		options.DirectRegions = options.Regions
	}
	node := New(options)
	t.Cleanup(node.Close)
	return node.Hold(0, 0)
}

// applyNoteWithLease applies another leader's note, which names heldLease.
func applyNoteWithLease(t *testing.T, c *Copy) {
	note, err := proto.Marshal(&wire.Note{Author: 2, Deliveries: []*wire.Delivery{{Region: "east", Lease: heldLease}}})
	if err != nil {
		t.Fatal(err)
	}
	c.ApplyNote(0, note)
}

// leaseOnLeading makes the copy the leader, and returns the lease that its first note names.
func leaseOnLeading(t *testing.T, c *Copy) uint64 {
	c.BeginTerm()
	c.SetLeading(true)
	c.Node.Tick(time.Second)
	var note wire.Note
	if err := proto.Unmarshal(c.TakeNote(), &note); err != nil || len(note.Deliveries) != 1 {
		t.Fatalf("the note is %v (%v)", &note, err)
	}
	return note.Deliveries[0].Lease
}

func TestALeasePassesFromOneLeaderToTheNext(t *testing.T) {
	c := newMember(t, true)
	c.Confirm(0, 0)
	for range 3 {
		c.BeginTerm()
		applyNoteWithLease(t, c)
	}
	if got := leaseOnLeading(t, c); got != heldLease {
		t.Errorf("the lease is %d", got)
	}
}

// Origin nodes are restarted one at a time when a region gets its first link to another.
func TestALeaderThatFeedsWithoutLeasesPassesNoneOn(t *testing.T) {
	c := newMember(t, false)
	c.Confirm(0, 0)
	applyNoteWithLease(t, c)
	if got := leaseOnLeading(t, c); got != 0 {
		t.Errorf("it names lease %d, though it would feed any relay at once", got)
	}
}

// Such a leader, or one of an earlier release, may feed a relay and die before any of its notes is committed.
func TestALeaseDoesNotOutliveATermThatNeverNamedIt(t *testing.T) {
	c := newMember(t, true)
	c.Confirm(0, 0)
	applyNoteWithLease(t, c)
	c.BeginTerm()
	if got := leaseOnLeading(t, c); got != 0 {
		t.Errorf("the lease is still %d", got)
	}
}

// The log may be a backup's, which lacks the note that ended the lease.
func TestALeaseIsNotTakenFromALogThatIsBeingReplayed(t *testing.T) {
	c := newMember(t, true)
	applyNoteWithLease(t, c)
	c.Confirm(0, 0)
	if got := leaseOnLeading(t, c); got != 0 {
		t.Errorf("the lease is %d", got)
	}
}
