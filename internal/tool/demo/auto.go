package demo

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
)

// The switch for auto edits the configuration file, as an operator would, and leaves the user's own edits alone.
// So this matches only the line that [settings] writes.
var precisionField = regexp.MustCompile(`(?m)^  - \{name: ` + table + `,[^}]*\bprecision: *([^\s,}]+)`)

// autoView is the switch, and what it changes.
type autoView struct {
	On bool `json:"on"`
	// Staleness is the mean, in seconds, that each region's reader measured in its last second. It is nil if some row was refused.
	Staleness map[string]*float64 `json:"staleness"`
}

func (d *demo) showAuto(w http.ResponseWriter, _ *http.Request) {
	text, _ := os.ReadFile(d.cluster.ConfigPath) // an editor may be replacing the file just now
	field := precisionField.FindSubmatch(text)
	view := autoView{On: field != nil && string(field[1]) == "auto", Staleness: map[string]*float64{}}
	for region, reader := range d.readers {
		view.Staleness[region] = nil
		if latest, _ := reader.read(); latest.Refused == 0 {
			seconds := latest.meanStaleness().Seconds()
			view.Staleness[region] = &seconds
		}
	}
	_ = json.NewEncoder(w).Encode(view) // fails only if the browser has gone
}

func (d *demo) setPrecision(w http.ResponseWriter, precision string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := editPrecision(d.cluster.ConfigPath, precision); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// editPrecision replaces the file in one step, so that no node reads half of it.
func editPrecision(path, precision string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	at := precisionField.FindSubmatchIndex(text)
	if at == nil {
		return fmt.Errorf("the line of table %s has been rewritten: give it `precision: %s` yourself, in %s", table, precision, path)
	}
	if err := os.WriteFile(path+".new", slices.Concat(text[:at[2]], []byte(precision), text[at[3]:]), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
