package status

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestABacklogThatCannotCrossWithinTheBoundIsWarnedOfAtOnce(t *testing.T) {
	const bytesPerMinute = 60 * 10e6 / 8
	for minutes, want := range map[uint64]string{14: "", 20: "need 20m for the 1.5 GB that wait, so hosts will begin to refuse lookups in 14m to 15m"} {
		sender := &report.Sender{Name: "o1", Links: []*report.Link{{To: "eu", BacklogBytes: minutes * bytesPerMinute}}}
		m := newMerger(testConfig(t), nil)
		m.addSender("origin", sender)
		m.warnOfBacklog(&freshetv1.RegionStatus{Name: "eu", FrontierAge: durationpb.New(time.Minute)})
		checkOnlyWarning(t, m, want)
	}
}

func TestASilentMirrorIsWarnedOfOnlyBesideRunningOnes(t *testing.T) {
	const running, silent, closed = freshetv1.MirrorState_MIRROR_STATE_RUNNING, freshetv1.MirrorState_MIRROR_STATE_SILENT, freshetv1.MirrorState_MIRROR_STATE_CLOSED
	for _, test := range []struct {
		first, second freshetv1.MirrorState
		ago           time.Duration
		want          string
	}{
		{running, silent, time.Minute, "silent for 1m, while 1 of 2"},
		{running, silent, 2 * time.Hour, ""},
		{running, closed, time.Minute, ""},
		{silent, silent, time.Minute, ""},
	} {
		m := newMerger(testConfig(t), nil)
		m.status.Writers = []*freshetv1.WriterStatus{
			{Name: "rank-0", Mirror: &freshetv1.MirrorStatus{State: test.first}},
			{Name: "rank-1", Mirror: &freshetv1.MirrorStatus{State: test.second, ReportedAgo: durationpb.New(test.ago)}},
		}
		m.warnOfSilentMirrors()
		checkOnlyWarning(t, m, test.want)
	}
}

// checkOnlyWarning expects no warning if want is empty.
func checkOnlyWarning(t *testing.T, m *merger, want string) {
	t.Helper()
	got := m.status.Warnings
	if want == "" && len(got) > 0 || want != "" && (len(got) != 1 || !strings.Contains(got[0].Text, want)) {
		t.Errorf("the warnings are %v, want %q", got, want)
	}
}
