package main

import (
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// showProgress writes a line to standard error now and then, until stop is called.
func showProgress() (progress *snapshot.Progress, stop func()) {
	progress = &snapshot.Progress{}
	stopping := make(chan struct{})
	go func() {
		var shown []sighting
		var last standstill
		// Lines come less often as time passes, so that hours of them still fit a log.
		for pause := time.Second; ; pause = min(pause+pause/8, 30*time.Second) {
			select {
			case <-stopping:
				return
			case <-time.After(pause):
			}
			stage := progress.Stage()
			if stage.Name == "" {
				continue
			}
			if len(shown) == 0 || !shown[0].at.Equal(stage.Began) {
				shown = []sighting{{at: stage.Began}}
			}
			// The pace is that of the later lines, since a paced import begins with a burst.
			fmt.Fprintln(os.Stderr, describeStage(stage, shown[(len(shown)-1)*2/3])+last.describe(time.Now(), stage))
			shown = append(shown, sighting{time.Now(), stage.Done - stage.Inherited})
		}
	}()
	return progress, func() { stopping <- struct{}{} }
}

// sighting is the share of a stage that this run had done at some time.
type sighting struct {
	at   time.Time
	done float64
}

// longStandstill is longer than an election.
const longStandstill = 10 * time.Second

// standstill is how far the work had come when it was last seen to move.
type standstill struct {
	stage snapshot.Stage
	since time.Time
}

// describe takes in a sighting. It returns a remark if the work has long stood still, and no region holds it back.
func (s *standstill) describe(now time.Time, stage snapshot.Stage) string {
	if stage != s.stage || stage.PacedBy != "" {
		*s = standstill{stage, now}
	}
	if waited := now.Sub(s.since); waited >= longStandstill {
		return fmt.Sprintf(", no progress for %s: if that lasts, see whether `freshet status` shows a group with no leader", waited.Round(time.Second))
	}
	return ""
}

func describeStage(stage snapshot.Stage, earlier sighting) string {
	spent := time.Since(stage.Began)
	text := fmt.Sprintf("%s: %.0f%%, %s rows, %s/s", stage.Name, 100*stage.Done, humanize.Comma(stage.Rows),
		humanize.Bytes(uint64(float64(stage.Bytes)/spent.Seconds())))
	if gained := stage.Done - stage.Inherited - earlier.done; gained > 0.001 {
		text += fmt.Sprintf(", about %s to go", time.Duration(float64(time.Since(earlier.at))*max(0, 1-stage.Done)/gained).Round(time.Second))
	}
	if stage.PacedBy != "" {
		text += ", paced by " + stage.PacedBy
	}
	return text
}
