package replica

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

func TestARelayWhoseDiskIsStuckTakesAQuestionAtOnce(t *testing.T) {
	peer := &Peer{node: &Node{}}
	waits := func(frame *wire.Frame) bool {
		encoded, err := proto.Marshal(frame)
		if err != nil {
			t.Fatal(err)
		}
		_, mustWait := peer.KeepSealsAhead(0, encoded)
		return mustWait
	}
	for _, stuck := range []bool{true, false} {
		peer.node.SetSealsStuck(stuck)
		if waits(&wire.Frame{AsksForClaims: true}) == stuck || peer.AskedWhileStuck() != stuck {
			t.Errorf("stuck is %v: the question must either wait for a save, or be answered as unsaved", stuck)
		}
		if !waits(&wire.Frame{AsksForClaims: true, Messages: []*wire.Message{{}}}) {
			t.Errorf("stuck is %v: messages do not wait", stuck)
		}
	}
}
