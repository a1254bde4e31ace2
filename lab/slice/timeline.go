package slice

import (
	"maps"

	"github.com/larkfeed/freshet/lab/stage"
	"github.com/larkfeed/freshet/lab/timeline"
)

// publishes is the source of a timeline that has a slice's calls, each as of its end.
func publishes(log *stage.PublishLog) timeline.Source {
	totals, seen := timeline.Values{}, 0
	return func(into timeline.Values, detail bool) {
		into["slowest_call"] = 0
		for _, call := range log.After(seen) {
			seen++
			took := call.Ended.Sub(call.Began)
			totals.Observe("call_seconds", took)
			totals.Observe("due_seconds", call.Waited)
			totals["acknowledged_rows"] += int64(call.Acknowledged)
			if call.Failure != "" {
				totals["failed_calls"]++
			}
			into["slowest_call"] = max(into["slowest_call"], took.Milliseconds())
		}
		into["acknowledged_rows"] = totals["acknowledged_rows"]
		if detail {
			maps.Copy(into, totals)
		}
	}
}
