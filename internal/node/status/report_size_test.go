package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestAHostsReportHasRoomForEveryRelease(t *testing.T) {
	names := slices.Repeat([]string{strings.Repeat("r", catalog.MaxReleaseName)}, partition.MaxModels*catalog.MaxReleases)
	said := &report.Host{Trouble: strings.Repeat("t", 4000), Releases: &report.Releases{Held: names, Read: names}}
	said.Ages = map[string]int32{}
	for i := range partition.MaxModels {
		said.Ages[fmt.Sprintf("%0*d", partition.MaxModelName, i)] = 1 << 30
	}
	if size := proto.Size(said); size > replica.MaxHostReport {
		t.Errorf("a relay would hang up on a report of %d bytes", size)
	}
}
