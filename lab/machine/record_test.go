package machine

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/scenario"
)

func twoPages(t testing.TB) []byte {
	r, err := create(t.TempDir(), header{Node: "origin-1", Sites: []string{"east", "west"}})
	if err != nil {
		t.Fatal(err)
	}
	r.add(-time.Second-1, -time.Second+1, []uint64{5, 0}, 0)
	err = r.flush(Usage{}, 0)
	r.add(time.Second-1, time.Second+1, []uint64{7, 1 << 40}, 3)
	err = errors.Join(err, r.flush(Usage{At: time.Second}, 1), r.close())
	text, problem := os.ReadFile(r.file.Name())
	if err := errors.Join(err, problem); err != nil {
		t.Fatal(err)
	}
	return text
}

func TestARecordSurvivesBeingCutShort(t *testing.T) {
	text := twoPages(t)
	life, err := ReadLife(bytes.NewReader(text))
	if err != nil || life.Deaths != 1 || life.Dropped != 3 || life.Sent["east"][1].Bytes != 7 || life.Sent["west"][1].Bytes != 1<<40 {
		t.Fatalf("got %+v, %v", life, err)
	}
	for i, at := range []time.Duration{-time.Second, time.Second} {
		if sample := life.Sent["east"][i]; sample.Before >= at || sample.After <= at || sample.After-sample.Before > time.Millisecond {
			t.Errorf("the reading around %v became %+v", at, sample)
		}
	}
	if life, err = ReadLife(bytes.NewReader(text[:len(text)-3])); err != nil || len(life.Sent["east"]) != 1 {
		t.Errorf("cut short, got %+v, %v", life, err)
	}
}

func FuzzReadLife(f *testing.F) {
	f.Add(twoPages(f))
	f.Fuzz(func(_ *testing.T, text []byte) { _, _ = ReadLife(bytes.NewReader(text)) })
}

func TestTheScenariosAreValid(t *testing.T) {
	for _, name := range []string{"twenty-gigabytes", "three-million", "three-million-cut", "ten-million", "twenty-three-million"} {
		s, err := scenario.Load(name + ".yaml")
		if err == nil {
			_, err = s.Timeline()
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestEveryMachineScalesTheHistoryAndDescribesTheRunAlike(t *testing.T) {
	load := func() scenario.Setting {
		s, err := Overrides{}.LoadScenario("three-million.yaml")
		if err != nil {
			t.Fatal(err)
		}
		return s.Setting
	}
	one, other := load(), load()
	if one.History == nil || one.History.Model(one) != scenario.History {
		t.Errorf("the history is %v, want %v of model time", one.History, scenario.History)
	}
	if Describe(one) != Describe(other) {
		t.Errorf("one run has two descriptions:\n%s\n%s", Describe(one), Describe(other))
	}
	other.Size++
	if Describe(one) == Describe(other) {
		t.Error("two runs have one description")
	}
}
