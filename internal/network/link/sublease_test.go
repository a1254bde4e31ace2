package link

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

func TestASubleasedPartOfALinkIsNotSpent(t *testing.T) {
	const budget = 100e6
	e := start(t, "a", "us", anyPort)
	e.SetBudgets(map[string]float64{"eu": budget}, 0)
	e.SetShare(Share{})
	e.SetShare(Share{Senders: 1, Fraction: 1, Until: clock.Now() + time.Hour, Subleased: map[string]float64{"eu": -0.5}})
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		for _, usage := range e.Usage() {
			if usage.Site != "eu" || usage.Share == 0 { // a new share waits to settle
				continue
			}
			if usage.Share > 0.51*budget {
				t.Errorf("the node has subleased half of the link, and may spend %.2f of it", usage.Share/budget)
			}
			return
		}
	}
	t.Fatal("the share never came into force")
}
