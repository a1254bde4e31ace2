package demo

import (
	"io"
	"strings"
	"testing"
)

func TestTheDemoFailsIfARegionSawOnlyTheFirstLoad(t *testing.T) {
	d := &demo{readers: map[string]*meter{}}
	for _, region := range regions {
		d.readers[region.name] = &meter{}
		io.WriteString(d.readers[region.name], `{"Rows":100}`+"\n"+`{"Rows":100,`)
	}
	for _, region := range regions {
		if err := d.checkFlow(); err == nil || !strings.Contains(err.Error(), region.name) {
			t.Fatalf("before a trained row reached %s: %v", region.name, err)
		}
		io.WriteString(d.readers[region.name], `"Trained":1}`+"\n")
	}
	if err := d.checkFlow(); err != nil {
		t.Error(err)
	}
}
