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
		// Lines come less often as time passes, so that hours of them still fit a log.
		for pause := time.Second; ; pause = min(pause+pause/8, 30*time.Second) {
			select {
			case <-stopping:
				return
			case <-time.After(pause):
			}
			if stage := progress.Stage(); stage.Name != "" {
				fmt.Fprintln(os.Stderr, describeStage(stage))
			}
		}
	}()
	return progress, func() { stopping <- struct{}{} }
}

func describeStage(stage snapshot.Stage) string {
	spent := time.Since(stage.Began)
	text := fmt.Sprintf("%s: %.0f%%, %s rows, %s/s", stage.Name, 100*stage.Done, humanize.Comma(stage.Rows),
		humanize.Bytes(uint64(float64(stage.Bytes)/spent.Seconds())))
	if gained := stage.Done - stage.Inherited; gained > 0.001 {
		text += fmt.Sprintf(", about %s to go", time.Duration(float64(spent)*max(0, 1-stage.Done)/gained).Round(time.Second))
	}
	if stage.PacedBy != "" {
		text += ", paced by " + stage.PacedBy
	}
	return text
}
