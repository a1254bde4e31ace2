package origin

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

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

func TestAReleaseThatWouldPassTheCapacityIsRefused(t *testing.T) {
	publisher, address := startConfiguredOrigin(t, strings.Replace(configuration, "origin:\n", "origin:\n  capacity: 400KB\n", 1), nil)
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

	// The node that answers may follow some groups, and apply their rows a little later. So each try has a name of its own.
	for try := 0; ; try++ {
		err := create(fmt.Sprint("large", try), 64, false)
		if strings.Contains(fmt.Sprint(err), "origin.capacity") {
			break
		}
		if err != nil || try == 4 {
			t.Fatalf("a release of 256 kB beside 256 kB: %v", err)
		}
		time.Sleep(200 * time.Millisecond)
	}
	if err := create("v2", 16, false); err != nil {
		t.Errorf("a release of 64 kB: %v", err)
	}
	if err := create("v3", 64, true); err != nil {
		t.Errorf("a forced release: %v", err)
	}
	if err := create("v3", 64, false); err != nil {
		t.Errorf("creating that one again: %v", err)
	}
}

func TestAReleaseThatIsNotLiveLeavesRoomForTheLiveTrainer(t *testing.T) {
	publisher, address := startConfiguredOrigin(t, strings.Replace(configuration, "origin:\n", "origin:\n  capacity: 1MB\n", 1), nil)
	if _, err := publisher.Publish(t.Context(), items(0, 1000)); err != nil {
		t.Fatal(err)
	}
	operator, err := client.DialOrigin(t.Context(), []string{address})
	if err != nil {
		t.Fatal(err)
	}
	defer operator.Close()
	if _, err := operator.CreateRelease(t.Context(), &freshetv1.CreateReleaseRequest{Name: "v2"}); err != nil {
		t.Fatal(err)
	}
	for next, step := 0, 2300; ; next, step = next+step, 40 {
		b := items(next, step)
		b.Table, b.Bulk, b.Paced = "items@v2", true, true
		_, err := publisher.Publish(t.Context(), b)
		if refusal, isFull := errors.AsType[*client.CapacityError](err); isFull && len(refusal.IDs) == step {
			break
		} else if err != nil && !isFull {
			t.Fatal(err)
		}
		time.Sleep(60 * time.Millisecond) // until the groups are measured again
	}
	if _, err := publisher.Publish(t.Context(), items(5000, 50)); err != nil {
		t.Errorf("the live trainer: %v", err)
	}
}
