package replica_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestANodeGivesBackTheMemoryThatItCallsReturnable(t *testing.T) {
	const rows, width = 4000, 1024
	table := row.NewTable("wide", row.FP32, width/4)
	p := newPair(t, func(o *replica.Options) { o.FeedMemory = 64 << 20 })
	held, version := p.origin.Copy(partition.BaseModel.Copy(0)), row.Version(0)
	commit := func(value []byte) {
		var writes []exporter.Write
		for id := range uint64(rows) {
			writes = append(writes, exporter.Write{Table: table, Key: table.Key(id), Value: value})
		}
		version++
		held.Commit(p.now, version, writes)
		held.Confirm(version, p.now)
	}
	wait := func(ticks int) {
		for range ticks {
			p.now += 100 * time.Millisecond
			p.origin.Tick(p.now)
		}
	}
	expectReturned := func(what string) {
		t.Helper()
		taken := func() int64 { s := p.origin.Status(p.now); return s.FeedBytes + s.Copies[0].Bytes }
		wait(2)
		before, offered := taken(), p.origin.ReturnableMemory()
		p.origin.SetSpareMemory(-1 << 30)
		wait(300)
		if returned := before - taken(); offered < rows*width*9/10 || returned < offered*3/4 || p.origin.ReturnableMemory() > offered/4 {
			t.Errorf("it offered %d bytes of %s, returned %d, and still offers %d", offered, what, returned, p.origin.ReturnableMemory())
		}
	}
	commit(make([]byte, width))
	p.run(t, 10, untouched)
	if offered := p.origin.ReturnableMemory(); offered > 0 {
		t.Errorf("with nothing deleted or waiting, it offers %d bytes", offered)
	}
	commit(bytes.Repeat([]byte{1}, width))
	p.toRelay.Close() // so that the rows wait in its backlog
	wait(700)
	expectReturned("bases")
	commit(nil)
	expectReturned("deleted rows")
}
