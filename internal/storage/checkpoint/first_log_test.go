package checkpoint

import (
	"testing"
	"time"
)

func TestARelayThatGotReadyWithNoRowsSavesItsFirstAtOnce(t *testing.T) {
	var s schedule
	const target = 10 * time.Minute
	if s.urgency(time.Second, target, standing{ready: true, logInterrupted: true}) >= 1 {
		t.Error("it is due with no rows")
	}
	fed := standing{ready: true, logInterrupted: true, changed: 100, held: 100}
	if s.urgency(2*time.Second, target, fed) < 1 {
		t.Error("its first rows are in no file")
	}
	s.attempted(2 * time.Second)
	if s.urgency(3*time.Second, target, fed) >= 1 {
		t.Error("a disk that fails is tried again with no rest")
	}
}
