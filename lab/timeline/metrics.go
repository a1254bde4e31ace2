package timeline

import (
	"context"
	"maps"
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// unknownAge stands for an age of +Inf.
const unknownAge = -1

var (
	// keptLabel matches the labels that make columns of their own. Series that differ only in others are combined.
	keptLabel = regexp.MustCompile(`\b(?:stage|to|blocks|code|how|le)="([^"]*)"`)
	// unwanted metrics change all the time, and say nothing of where time goes.
	unwanted = regexp.MustCompile(`^(group_(last|applied)_index|certificate|build_info|memory_|model_|table_(rows|bytes|memory)|link_budget)`)
	// everySecond are the columns that phases are timed by.
	everySecond = []string{ageColumn, "partitions_not_ready", "rows", "published_rows_total", "group_leading", "group_waiting", "imported_partitions", scrapedColumn}
)

// scrapedColumn has the Unix millisecond at which the node's last answer came.
const scrapedColumn = "scraped"

// Metrics is the Source for a node's /metrics. It asks beside the recorder until ctx ends, so a node that is stuck delays nothing.
func Metrics(ctx context.Context, scrape func(context.Context) (string, error)) Source {
	var latest atomic.Pointer[Values]
	go func() {
		// Half a period out of step with the recorder, it has one new answer for each line.
		time.Sleep(sampleEvery / 2)
		for ticks := time.Tick(sampleEvery); ctx.Err() == nil; <-ticks {
			if text, err := scrape(ctx); err == nil {
				answered := time.Now()
				values := parseMetrics(text)
				values[scrapedColumn] = answered.UnixMilli()
				latest.Store(&values)
			}
		}
	}()
	return func(into Values, detail bool) {
		values := latest.Load()
		if values == nil {
			return
		}
		if detail {
			maps.Copy(into, *values)
		}
		for _, name := range everySecond {
			into[name] = (*values)[name]
		}
	}
}

// parseMetrics names a column like "publish_stage_seconds_bucket/log/0.004". A bucket counts only what the one before it does not.
func parseMetrics(text string) Values {
	values := Values{}
	var below float64
	for line := range strings.Lines(text) {
		line, isOurs := strings.CutPrefix(strings.TrimSpace(line), "freshet_")
		space := strings.LastIndexByte(line, ' ')
		if space < 0 || unwanted.MatchString(line) || !isOurs && !strings.HasPrefix(line, "go_gc_duration_seconds_count") {
			continue
		}
		value, err := strconv.ParseFloat(line[space+1:], 64)
		if err != nil || math.IsNaN(value) {
			continue
		}
		metric, labels, _ := strings.Cut(line[:space], "{")
		name := metric
		for _, label := range keptLabel.FindAllStringSubmatch(labels, -1) {
			name += "/" + label[1]
		}
		switch {
		case math.IsInf(value, 0):
			values[name] = unknownAge
		case strings.HasSuffix(metric, "_bucket"):
			values[name] += int64(value - below)
			if below = value; strings.HasSuffix(name, "Inf") {
				below = 0
			}
		case strings.HasSuffix(metric, "_seconds"):
			values[name] = max(values[name], milliseconds(value))
		case strings.HasSuffix(metric, "_seconds_sum") || strings.HasSuffix(metric, "_seconds_total"):
			values[name] += milliseconds(value)
		case strings.Contains(metric, "bytes"):
			values[name] += int64(value) >> 10
		case !strings.HasSuffix(metric, "_count") || !isOurs: // the buckets add up to it
			values[name] += int64(value)
		}
	}
	return values
}

// Observe counts a time in a histogram with the columns that a node's would have. Four buckets make a doubling.
func (v Values) Observe(histogram string, took time.Duration) {
	bound := math.Exp2(math.Ceil(4*math.Log2(max(took.Seconds()*1000, 1)))/4) / 1000
	v[histogram+"_bucket/"+strconv.FormatFloat(bound, 'g', 4, 64)]++
	v[histogram+"_sum"] += took.Round(time.Millisecond).Milliseconds()
}
