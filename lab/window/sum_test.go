package window

import (
	"testing"
	"time"
)

// sender is a machine that sends at a rate between two true moments, and whose clock is ahead by offset.
func sender(bytesPerSecond float64, from, to, offset time.Duration) (samples []Sample) {
	for at := -time.Second; at < time.Minute; at += 15 * time.Millisecond {
		sent := bytesPerSecond * (min(max(at, from), to) - from).Seconds()
		samples = append(samples, Sample{Before: at + offset, After: at + offset + 100*time.Microsecond, Bytes: uint64(sent)})
	}
	return samples
}

func TestSumFindsWhatNoMachineDoesAlone(t *testing.T) {
	budgets := []Budget{{BitsPerSecond: 8e6}}
	const offset = 50 * time.Millisecond
	early := sender(0.52e6, 0, 30*time.Second, offset)
	if v := Check(Sum([][]Sample{early, sender(0.52e6, 20*time.Second, time.Minute, -offset)}, offset), budgets); v.Err() == nil || v.AtLeast < 1.02 || v.AtMost < 1.04 {
		t.Errorf("two senders at 0.52 each got %+v", v)
	}
	// One takes over from the other, and their clocks make it seem that both sent at once.
	turns := [][]Sample{sender(0.995e6, 0, 30*time.Second, offset), sender(0.995e6, 30*time.Second, time.Minute, -offset)}
	if v := Check(Sum(turns, offset), budgets); v.Err() != nil || v.AtMost < 0.995 {
		t.Errorf("senders that took turns got %+v", v)
	}
	if v := Check(Sum(turns, 0), budgets); v.Err() == nil {
		t.Errorf("with their clocks trusted, they got %+v", v)
	}
}

func TestSumShowsOneMachinesGap(t *testing.T) {
	whole := sender(0.49e6, 0, time.Minute, 0)
	stalled := append(whole[:1000:1000], whole[1300:]...)
	if v := Check(Sum([][]Sample{whole, stalled}, 0), []Budget{{BitsPerSecond: 8e6}}); v.Err() == nil || v.AtLeast > 1 {
		t.Errorf("a gap of 4.5 s got %+v", v)
	}
}

func TestSumCarriesOverARestart(t *testing.T) {
	first, second := []Sample{{1, 1, 0}, {2, 2, 10}}, []Sample{{8, 8, 0}, {9, 9, 5}}
	if sums := Sum([][]Sample{second, first}, 0); len(sums) != 4 || sums[2] != (Sample{8, 8, 10}) || sums[3].Bytes != 15 {
		t.Errorf("got %v", sums)
	}
}
