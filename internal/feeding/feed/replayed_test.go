package feed

import (
	"testing"
	"time"
)

// isSentReplay takes one turn for a plain host, and reports whether its first block was marked.
func (h *hop) isSentReplay() bool {
	h.sender.NoteReplay(*h.now)
	h.send()
	defer h.deliver()
	return h.inFlight[0].GetForwarded().Replayed
}

// pause has the host miss some changes of every row.
func (r *pairedRegion) pause() {
	for range 4 {
		r.publish()
	}
	r.now += replayAfter
}

func TestBlocksAreMarkedFromOneThatHasWaitedUntilTheEndOfTheLog(t *testing.T) {
	r := newPairedRegion(t)
	r.pause()
	for r.host.sender.hasBlocksToSend() {
		if !r.host.isSentReplay() {
			t.Fatal("a block that has waited is not marked")
		}
	}
	if r.publish(); r.host.isSentReplay() {
		t.Error("a live block is marked")
	}
}

func TestAReplayCountsAsLiveWhileItIsOffCourse(t *testing.T) {
	for name, hinder := range map[string]func(*pairedRegion){
		"it loses ground":     (*pairedRegion).publish,
		"it gains too slowly": func(r *pairedRegion) { r.now += r.relay.keepsBlocksFor() / 2 },
	} {
		r := newPairedRegion(t)
		r.host.strained = true // so that it stays in the log
		r.pause()
		r.host.isSentReplay()
		if hinder(r); r.host.isSentReplay() {
			t.Errorf("a replay is marked though %s", name)
		}
		for !r.host.isSentReplay() {
			if r.now += time.Microsecond; !r.host.sender.hasBlocksToSend() {
				t.Fatalf("a replay is never marked again once %s", name)
			}
		}
	}
}
