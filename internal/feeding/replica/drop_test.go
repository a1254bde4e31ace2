package replica_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// The relay has heard of a drop from another sender, and so ignores the rows of that table which this one still has.
func TestASenderThatIsBehindADropCodesAgainstNoRowThatItsReceiverIgnored(t *testing.T) {
	if knownbug.StillFails(t, "with a drop at 100, .*a block does not match the rows held") {
		return
	}
	for _, dropped := range []row.Version{0, 100} {
		p := newPair(t)
		var log strings.Builder
		p.relay.Copy(partition.FirstRelease.Copy(0)).Log = slog.New(slog.NewTextHandler(&log, nil))
		p.relay.Copy(partition.FirstRelease.Copy(0)).DropTable(items, dropped)
		for version := range row.Version(3) {
			p.publish(5 + version)
			p.run(t, 30, untouched)
		}
		if frontier := p.relay.Copy(partition.FirstRelease.Copy(0)).Partition.Rows.Frontier; frontier != 7 {
			t.Fatalf("the relay's frontier is %d, not 7", frontier)
		}
		if strings.Contains(log.String(), coding.ErrBase.Error()) {
			t.Fatalf("with a drop at %d, the relay logged %q", dropped, log.String())
		}
	}
}
