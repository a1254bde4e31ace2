package stage

import (
	"fmt"
	"time"

	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/tally"
)

// crowded is the use of the cores from which waiting for them shows in the figures.
const crowded = 0.8

// noteCrowding keeps a starved cluster's figures from passing for its best.
func (s *stage) noteCrowding(idleBefore time.Duration) {
	idle, known := process.Idle()
	if !known {
		return
	}
	s.coresBusy = 1 - (idle-idleBefore).Seconds()/time.Since(s.start).Seconds()
	if s.coresBusy > crowded {
		s.note("the cores were %.0f%% busy, so the servers waited for them and the figures read worse: lower the size or the speed", 100*s.coresBusy)
	}
}

// voidReasons says in what ways a run lacked cores. A run that passed on crowded cores had
// enough of them. One that did not pass has failed all the same, and the reason only says what to try next.
func voidReasons(result *tally.Result, coresBusy float64, passed bool) (reasons []string) {
	if err := result.CheckSchedule(); err != nil {
		reasons = append(reasons, err.Error())
	}
	if coresBusy > crowded && !passed {
		reasons = append(reasons, fmt.Sprintf("the cores were %.0f%% busy: lower the size or the speed, or use more cores", 100*coresBusy))
	}
	return reasons
}
