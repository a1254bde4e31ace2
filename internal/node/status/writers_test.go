package status

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func printedWriters(now time.Duration, nodes ...*Writers) string {
	m := &merger{origins: map[string]*report.ReportResponse{}, status: &freshetv1.StatusResponse{}}
	for i, node := range nodes {
		m.origins[fmt.Sprint(i)] = &report.ReportResponse{Writers: node.describe(now)}
	}
	m.addWriters()
	var text strings.Builder
	printWriters(&text, m.status.Writers)
	return text.String()
}

func TestOneDeadRankShowsAmongAThousand(t *testing.T) {
	const now = time.Hour
	var leader, other Writers
	other.NotePublish(0, &freshetv1.Stamp{Writer: "import", Epoch: 1})
	for rank := range 1024 {
		stamp := &freshetv1.Stamp{Writer: fmt.Sprint("rank-", rank), Epoch: 1}
		lastSeen, behind := now-time.Second, 800*time.Millisecond
		switch rank {
		case 700:
			lastSeen = now - 40*time.Second
		case 31:
			behind = 25 * time.Second
		}
		leader.NotePublish(lastSeen-time.Minute, stamp)
		other.NotePublish(lastSeen, stamp)
		leader.noteReport(lastSeen, &freshetv1.ReportMirrorRequest{Writer: stamp.Writer, Epoch: 1, Behind: durationpb.New(behind), Closed: rank == 5})
	}
	want := `
WRITER    LAST PUBLISH  MIRROR
rank-700  40s ago       silent for 40s
rank-31   1.0s ago      25s behind
import    1h0m ago      -
rank-0    1.0s ago      0.8s behind
rank-1    1.0s ago      0.8s behind
rank-10   1.0s ago      0.8s behind
1,025 writers in all: 1 with a silent mirror, 1 lagging, 1 quiet, 1,021 publishing, 1 finished. --json lists each.
`
	if got := printedWriters(now, &leader, &other); got != want {
		t.Errorf("got %s\nwant %s", got, want)
	}
}

func TestAFencedMirrorDoesNotHideItsDeadSuccessor(t *testing.T) {
	var first, second Writers
	fenced := &freshetv1.ReportMirrorRequest{Writer: "rank-0", Epoch: 1}
	first.noteReport(0, &freshetv1.ReportMirrorRequest{Writer: "rank-0", Epoch: 2})
	first.noteReport(time.Minute, fenced)
	second.noteReport(time.Minute, fenced)
	if got := printedWriters(time.Minute, &first, &second); !strings.Contains(got, "silent for 1m") {
		t.Error(got)
	}
}

func TestANodeForgetsTheWritersThatItHasNotHeardOfForLongest(t *testing.T) {
	var node Writers
	for i := range 2 * maxWriters {
		node.NotePublish(0, &freshetv1.Stamp{Writer: fmt.Sprint(i), Epoch: 1})
		node.NotePublish(time.Hour, &freshetv1.Stamp{Writer: "busy", Epoch: 1})
	}
	if listed := node.describe(time.Hour); len(listed) != maxWriters || len(node.byName) != maxWriters {
		t.Errorf("it lists %d writers, and knows %d", len(listed), len(node.byName))
	}
	if listed := node.describe(forgetWriterAfter + time.Minute); len(listed) != 1 || listed[0].Name != "busy" {
		t.Errorf("a day later it lists %d writers", len(listed))
	}
}
