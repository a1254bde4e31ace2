package host

import (
	"bytes"
	"errors"
	"testing"

	"github.com/larkfeed/freshet/client"
)

func TestALayerIsSentOnlyIfItHasChanged(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	layer := bytes.Repeat([]byte{1, 2}, 1<<20)
	version := r.publish(tower, map[uint64][]byte{1: layer})
	host, _ := r.startHost(r.hostOptions(whole))
	r.await(r.holds(host, "tower", map[uint64][]byte{1: layer}))
	reader, err := client.NewReader(t.Context(), r.relays[:])
	r.check(err)
	defer reader.Close()
	after := func(known uint64) (rows *client.Rows) {
		r.await(func() (err error) {
			rows, err = reader.LookupLayerAfter(t.Context(), "tower", 1, known)
			return err
		})
		return rows
	}
	for known, want := range map[uint64][]byte{0: layer, version - 1: layer, version: nil, version + 1: nil} {
		if rows := after(known); !rows.Found[0] || rows.Versions[0] != version || !bytes.Equal(rows.Value(0), want) {
			t.Errorf("a caller that has version %d got %d bytes of version %d, and it is %d", known, len(rows.Value(0)), rows.Versions[0], version)
		}
	}
	r.publish(tower, map[uint64][]byte{1: nil})
	r.await(func() error {
		if after(1 << 63).Found[0] {
			return errors.New("a deleted layer is found")
		}
		return nil
	})
	if _, err := reader.LookupLayerAfter(t.Context(), "items", 1, 0); err == nil {
		t.Error("rows were taken for a layer")
	}
	if err := reader.LookupInto(t.Context(), []client.Query{{Table: "tower"}}, client.Buffers{}); err == nil {
		t.Error("LookupInto took a dense table")
	}
}
