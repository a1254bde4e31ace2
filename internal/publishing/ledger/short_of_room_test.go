package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// The machines are rolled back while they run, and a member then starts from an image that had no room to spare.
func TestALossInTheSecondOfTheSnapshotIsSeenAfterACheckpointThatWasShortOfRoom(t *testing.T) {
	lost := newSealingLeader(t)
	kept, second := lost.restored(lost.backUp()), lost.version.Time()
	lost.applyAll(SalvageEntry(second, 1))
	kept.applyAll(SalvageEntry(second, 2))
	seesTheLoss := func(image []byte) bool {
		f := kept.restored(image)
		f.hearOfSeals(time.Second, "relay", lost.seal(wire.Claim_KIND_SEALED))
		return f.Refusals().Halted(time.Hour) != nil
	}
	if !seesTheLoss(kept.backUp()) {
		t.Fatal("even a whole image hides the loss")
	}

	var short bytes.Buffer
	image := kept.Freeze()
	image.Limit(0)
	if err := image.Save(&short); err != nil {
		t.Fatal(err)
	}
	if !seesTheLoss(short.Bytes()) {
		t.Error("the loss is not seen")
	}
}
