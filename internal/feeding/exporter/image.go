package exporter

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// An origin's image is the copy's rows, followed by what each region lacks, as wire.Backlog messages.
// With their bases those can be several times the rows. They are only beliefs, which each session's comparison
// corrects, so they stop where the disk has no room to spare. Rows that are left out then cross whole.

// Save writes an image while rows go on changing, and returns its frontier.
func (c *Copy) Save(w io.Writer) (row.Version, error) { return c.SaveWithin(w, math.MaxFloat32) }

// SaveWithin is Save with at most so many bytes of backlogs for each byte of rows.
func (c *Copy) SaveWithin(w io.Writer, ratio float64) (row.Version, error) {
	defer c.KeepSlots()()
	c.Lock()
	c.Partition.StopSharing()
	rows := c.BeginSave()
	regions := slices.Clone(c.Regions)
	trackedFrom := make([]row.Version, len(regions))
	for i, region := range regions {
		trackedFrom[i] = c.regions.of(region).trackedFrom
	}
	c.Unlock()
	frontier, err := rows.Save(w, c.RLocker())
	_, held := c.Unsaved()
	var backlogBytes int
	fits := func(bytes int) bool {
		backlogBytes += bytes
		if room := c.node.options.RoomForBacklogs; room != nil {
			ratio = min(ratio, room())
		}
		return float64(backlogBytes) <= ratio*float64(max(held, 1))
	}
	for i, region := range regions {
		if err == nil {
			err = c.saveBacklog(w, region, trackedFrom[i], fits)
		}
	}
	return frontier, err
}

// Load replaces the contents with an image, if all of it can be read.
func (c *Copy) Load(now time.Duration, from io.Reader) error {
	r := bufio.NewReaderSize(from, 64<<10)
	rows, err := rowset.Load(r)
	if err != nil {
		return err
	}
	loaded := c.NewContents(rows)
	states := addRegions(&loaded, c.node.regions())
	if err := loadBacklogs(r, &loaded, states); err != nil {
		loaded.Partition.Close()
		return err
	}
	c.Lock()
	defer c.Unlock()
	if err := c.Replace(loaded); err != nil {
		return err
	}
	c.regions = states
	c.trackedSince = now
	return nil
}

func (c *Copy) saveBacklog(w io.Writer, region *replica.RegionFeed, trackedFrom row.Version, fits func(bytes int) bool) (err error) {
	backlog := &wire.Backlog{Region: region.Site, TrackedFrom: uint64(trackedFrom)}
	var encoded []byte
	for next := 0; ; {
		c.RLock()
		backlog.Entries, next = region.Feed.SaveBacklog(backlog.Entries[:0], next)
		frontier := c.Partition.Rows.Frontier
		c.RUnlock()
		if len(backlog.Entries) > 0 && !fits(len(backlog.Entries)) {
			backlog.Entries, backlog.TrackedFrom = nil, uint64(frontier)
		}
		// As protodelim would write it, but for the garbage.
		encoded, err = proto.MarshalOptions{}.MarshalAppend(binary.AppendUvarint(encoded[:0], uint64(proto.Size(backlog))), backlog)
		if err == nil {
			_, err = w.Write(encoded)
		}
		if err != nil || len(backlog.Entries) == 0 {
			return err
		}
	}
}

func loadBacklogs(r *bufio.Reader, contents *replica.Contents, states regionStates) error {
	unsaved := slices.Clone(contents.Regions)
	for {
		var backlog wire.Backlog
		switch err := protodelim.UnmarshalFrom(r, &backlog); {
		case err == io.EOF:
			for _, region := range unsaved {
				contents.RemoveRegion(region) // another region fed it, whose feed is the better guess
				delete(states, region)
			}
			return nil
		case err != nil:
			return fmt.Errorf("read a partition's backlog: %w", err)
		}
		if region := contents.Region(backlog.Region); region != nil {
			unsaved = slices.DeleteFunc(unsaved, func(other *replica.RegionFeed) bool { return other == region })
			states.of(region).trackedFrom = row.Version(backlog.TrackedFrom)
			if err := region.Feed.LoadBacklog(backlog.Entries); err != nil {
				return fmt.Errorf("read a partition's backlog: %w", err)
			}
		}
	}
}
