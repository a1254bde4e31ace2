package serving

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/traffic"
)

// counter acknowledges each publish at ten above the last.
type counter struct{ version uint64 }

func (c *counter) Publish(_ context.Context, _ string, writes []traffic.Write) ([]uint64, error) {
	c.version += 10
	versions := make([]uint64, len(writes))
	for i := range versions {
		versions[i] = c.version
	}
	return versions, nil
}

func TestCheckCatchesWrongAnswers(t *testing.T) {
	m, origin := newModel(10), &counter{}
	for range 2 {
		if err := m.write(t.Context(), origin, 0, m.rows()); err != nil {
			t.Fatal(err)
		}
	}
	torn := append(value(3, 2)[:rowBytes/2], value(3, 1)[rowBytes/2:]...)
	for name, c := range map[string]struct {
		value   []byte
		version uint64
		right   bool
	}{
		"the last":             {value(3, 2), 20, true},
		"an earlier one":       {value(3, 1), 10, true},
		"one on its way":       {value(3, 3), 30, true},
		"not found":            {nil, 20, false},
		"another row":          {value(4, 2), 20, false},
		"torn":                 {torn, 20, false},
		"never written":        {value(3, 4), 40, false},
		"old value as new":     {value(3, 1), 20, false},
		"last value too early": {value(3, 2), 19, false},
	} {
		if _, err := m.check([]uint64{3}, []traffic.Answer{{Value: c.value, Version: c.version}}); (err == nil) != c.right {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASmallRun(t *testing.T) {
	if _, err := exec.LookPath("redis-server"); err != nil || testing.Short() {
		t.Skip("it needs redis-server, and half a minute")
	}
	c := Command{
		Parts: []string{"cost", "latency", "control", "failover", "overload", "feeding", "importing"}, Batches: []int{100, 5000}, ShardHosts: 5, Size: 2e6, Rounds: 1, Length: 500 * time.Millisecond,
		Flooders: 1, Lookups: 50, Writes: 1000, RedisServer: "redis-server", FirstCore: -1, Out: t.TempDir(),
	}
	var out strings.Builder
	if err := c.run(t.Context(), &out); err != nil || !strings.Contains(out.String(), "none was wrong") {
		t.Fatalf("%v\n%s", err, &out)
	}
}
