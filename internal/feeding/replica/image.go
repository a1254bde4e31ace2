package replica

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A copy's image is its rows, followed on an origin by wire.Backlog messages.

// Save writes an image while rows go on changing, and returns its frontier.
func (c *Copy) Save(w io.Writer) (row.Version, error) {
	c.mu.Lock()
	rows := c.partition.Rows
	var regions []*regionFeed
	if c.options.Self.Role == Origin {
		regions = slices.Clone(c.regions)
	}
	c.saving = c.partition.Changed
	c.markUnrecordedTables()
	c.mu.Unlock()
	frontier, err := rows.Save(w, c.mu.RLocker())
	for _, region := range regions {
		if err == nil {
			err = c.saveBacklog(w, region)
		}
	}
	return frontier, err
}

func (c *Copy) saveBacklog(w io.Writer, region *regionFeed) (err error) {
	backlog := &wire.Backlog{Region: region.site}
	var encoded []byte
	for next := 0; ; {
		c.mu.RLock()
		backlog.TrackedFrom = uint64(region.trackedFrom)
		backlog.Entries, next = region.feed.SaveBacklog(backlog.Entries[:0], next)
		c.mu.RUnlock()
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

// Load replaces the contents with an image, if all of it can be read.
// A relay or host may do so only before it connects to any peer.
func (c *Copy) Load(now time.Duration, from io.Reader) error {
	r := bufio.NewReaderSize(from, 64<<10)
	rows, err := rowset.Load(r)
	if err != nil {
		return err
	}
	loaded := c.newContents(rows)
	err = loaded.loadBacklogs(now, r)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.closed {
		err = errors.New("the partition is no longer held")
	}
	if err != nil {
		loaded.partition.Close()
		return err
	}
	c.uninstall()
	c.install(now, loaded)
	if c.options.Self.Role != Origin {
		// The image came from this node's disk. Otherwise a tombstone would have
		// it written again, even on a node that nobody feeds, such as another cluster's.
		c.durable = rows.Frontier
	}
	return nil
}

func (c *contents) loadBacklogs(now time.Duration, r *bufio.Reader) error {
	unsaved := slices.Clone(c.regions)
	for {
		var backlog wire.Backlog
		switch err := protodelim.UnmarshalFrom(r, &backlog); {
		case err == io.EOF:
			for _, region := range unsaved {
				c.removeRegion(region) // another region fed it, whose feed is the better guess
			}
			return nil
		case err != nil:
			return fmt.Errorf("read a partition's backlog: %w", err)
		}
		if region := c.region(backlog.Region); region != nil {
			unsaved = without(unsaved, region)
			region.trackedFrom = row.Version(backlog.TrackedFrom)
			if err := region.feed.LoadBacklog(backlog.Entries); err != nil {
				return fmt.Errorf("read a partition's backlog: %w", err)
			}
		}
	}
}
