package mux

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/knownbug"
)

// A relay with five connections on a quarter of 100 kbit/s gets about 300 bytes a second through each. One message of
// a comparison may have 3 KB. The far end hears whole frames, and takes a relay that is silent for 7 s to be freezing.
func TestOneLargeMessageDoesNotSilenceAThinConnection(t *testing.T) {
	if knownbug.StillFails(t, "no ping can leave for") {
		return
	}
	const rate, longestSilence = 300, 7 * time.Second
	c, _ := open(0)
	c.Post(&wire.Message{Body: &wire.Message_Rows{Rows: &wire.Rows{Block: make([]byte, 3<<10)}}})
	if takes := time.Duration(len(c.Next(0, nil, rate))) * time.Second / rate; takes > longestSilence {
		t.Errorf("no ping can leave for %v", takes.Round(time.Second))
	}
}
