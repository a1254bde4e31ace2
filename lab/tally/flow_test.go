package tally

import (
	"encoding/json"
	"slices"
	"testing"
	"time"
)

const milli = time.Millisecond

func TestAFlowCountsWhatWasNeverDoneAsLate(t *testing.T) {
	var f Flow
	f.Offer(0, 1000)
	f.Finish(0, 20*milli, 980)
	if _, known := f.Between(0, time.Second).Percentile(99); known {
		t.Error("2% of the requests have not been done, yet there is a 99th percentile")
	}
	f.Finish(0, 3*time.Second, 15)
	span := f.Between(0, time.Second)
	if p99, _ := span.Percentile(99); p99 < 3*time.Second || p99 > 3030*milli {
		t.Errorf("the 99th percentile is %v, want 3 s or under 1%% more", p99)
	}
	if late, never := span.Late(time.Second), span.Late(Forever); late != 20 || never != 5 {
		t.Errorf("%d were late and %d never done, want 20 and 5", late, never)
	}
}

func TestAFlowIsClearOnlyOnceNothingOldWaits(t *testing.T) {
	// Requests of the first 10 s take 20 s. Those that queue behind them are done one after another, until the queue is gone at 40 s.
	var f Flow
	for due := time.Duration(0); due < time.Minute; due += Tick {
		f.Offer(due, 1)
		f.Finish(due, max(min(due+20*time.Second, 30*time.Second+(due-10*time.Second)/3), due+milli), 1)
	}
	if clear, found := f.ClearAfter(10*time.Second, time.Second); !found || clear < 39*time.Second || clear > 40*time.Second {
		t.Errorf("it was clear at %v (%v), want between 39 and 40 s", clear, found)
	}
	f.Offer(5*time.Second, 1)
	if clear, found := f.ClearAfter(10*time.Second, time.Second); found {
		t.Errorf("it was clear at %v, though a request was never done", clear)
	}
}

func TestTheFlowsOfSlicesSurviveJSONAndMerge(t *testing.T) {
	slice := NewResult()
	slice.Writes.Offer(0, 3)
	slice.Writes.Finish(0, 250*milli, 3)
	slice.Writes.Serve(250*milli, 2, []int64{0, 2})
	text, err := json.Marshal(slice)
	if err != nil {
		t.Fatal(err)
	}
	all := NewResult()
	for range 2 {
		var read Result
		if err := json.Unmarshal(text, &read); err != nil {
			t.Fatal(err)
		}
		all.Merge(&read)
	}
	span := all.Writes.Between(0, 500*milli)
	if span.OfferedRate() != 12 || span.ServedRate() != 8 || span.Late(260*milli) != 0 || !slices.Equal(span.ServedByGroup, []int64{0, 4}) {
		t.Errorf("the two slices make %+v", span)
	}
}
