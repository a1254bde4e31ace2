package replica

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A cold start needs the answer even from a relay whose disk is stuck.
func TestAQuestionWaitsForNoSaveOfSeals(t *testing.T) {
	for frame, want := range map[*wire.Frame]bool{{AsksForClaims: true}: false, {AsksForClaims: true, Messages: []*wire.Message{{}}}: true} {
		encoded, err := proto.Marshal(frame)
		if err != nil {
			t.Fatal(err)
		}
		if _, mustWait := (&Peer{node: &Node{}}).KeepSealsAhead(0, encoded); mustWait != want {
			t.Errorf("%v waits: %v", frame, mustWait)
		}
	}
}
