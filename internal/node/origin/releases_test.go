package origin

import (
	"fmt"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

func TestAReleaseThatWouldNotFitInMemoryIsRefused(t *testing.T) {
	publisher, address := startWatchedOrigin(t, func(o *origin) {
		o.spareBytes = func() (float64, bool) { return 8 << 20, true }
	})
	if _, err := publisher.Publish(t.Context(), items(0, 1000)); err != nil {
		t.Fatal(err)
	}
	operator, err := client.DialOrigin(t.Context(), []string{address})
	if err != nil {
		t.Fatal(err)
	}
	defer operator.Close()
	create := func(name string, dimension uint32, force bool) error {
		tables := []*freshetv1.Table{{Name: "items", Format: freshetv1.Format_FORMAT_FP32, Dimension: dimension}}
		_, err := operator.CreateRelease(t.Context(), &freshetv1.CreateReleaseRequest{Name: name, Tables: tables, Force: force})
		return err
	}

	if err := create("v2", 60_000, false); !strings.Contains(fmt.Sprint(err), "has memory for its part of only 8.4 MB") {
		t.Fatalf("a release of 240 MB: %v", err)
	}
	if err := create("v2", 64, false); err != nil {
		t.Errorf("a release that fits, under the name that was refused: %v", err)
	}
	if err := create("v3", 60_000, true); err != nil {
		t.Errorf("a forced release: %v", err)
	}
	if err := create("v3", 60_000, false); err != nil {
		t.Errorf("creating that one again: %v", err)
	}
}
