package feed

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// audit has the relay audit some sessions while rows change. between runs before each step.
// It returns how many questions each session was asked, and how many entries the audit put in the log.
func (r *pairedRegion) audit(hops []*hop, between func(step int)) (asked []int, joint int) {
	asked = make([]int, len(hops))
	for _, h := range hops {
		h.sender.Audit()
	}
	for step := 0; slices.ContainsFunc(hops, func(h *hop) bool { return h.sender.Auditing() }); step++ {
		if step > 1000 {
			r.Fatal("the audit never ends")
		}
		between(step)
		r.now += 50 * time.Millisecond
		before := r.relay.log.End()
		r.relay.StepJointAudit(r.now)
		joint += int(r.relay.log.End() - before)
		for i, h := range hops {
			for first := true; first || !h.sender.Idle(); first = false {
				h.send()
				for _, message := range h.inFlight {
					if message.GetDigests() != nil {
						asked[i]++
					}
				}
				h.deliver()
			}
		}
	}
	return asked, joint
}

// corrupt gives one of a copy's rows another value, under its own version and a good checksum. It returns a check that it was put right.
func (r *pairedRegion) corrupt(p *Partition, id uint64) (expectRepaired func()) {
	table := p.Rows.Table(deltaTable)
	slot, _ := table.Find(deltaTable.Key(id))
	table.Set(slot, table.Row(slot).Version, make([]byte, deltaTable.Width()))
	return func() {
		r.Helper()
		key := deltaTable.Key(id)
		if !bytes.Equal(p.Rows.Get(table, key).Value, r.from.Rows.Get(r.from.Rows.Table(deltaTable), key).Value) {
			r.Errorf("row %d is still wrong", id)
		}
	}
}

func TestARelayReadsItsRowsOnceToAuditAllItsReceivers(t *testing.T) {
	r := newPairedRegion(t)
	r.publish() // which is between the log's first question and each session's place
	asked, joint := r.audit([]*hop{r.host, r.there}, func(step int) {
		if step < 3 {
			r.publish()
		}
	})
	if questions := joint - 1; questions < 2 || asked[0] != questions || asked[1] != questions {
		t.Errorf("the log had %d questions, and the sessions were asked %v", questions, asked)
	}
	if r.host.raw > 0 || !r.host.sender.Forwarding() {
		t.Errorf("a sound host was sent %d bytes of repairs", r.host.raw)
	}
	r.moveHost(r.sibling, r.publish)
	r.there.drain()
	r.host.expectRejoined()
}

func TestAJointAuditRepairsEveryWrongRowAndLayer(t *testing.T) {
	r := newPairedRegion(t)
	tower := row.NewTable("tower", row.FP32, 0)
	r.from.Merge(r.from.Rows.Table(tower), row.Row{Key: 1, Version: r.version + 1, Value: make([]byte, 64)}, Arrival{})
	r.publish()
	r.host.drain()
	r.there.drain()
	layers := r.host.to.Rows.Table(tower)
	slot, _ := layers.Find(1)
	layers.Set(slot, r.version, bytes.Repeat([]byte{1}, 64))
	for id := uint64(0); id < deltaRows; id += deltaRows / 10 {
		defer r.corrupt(r.host.to, id)()
	}
	r.audit([]*hop{r.host, r.there}, func(int) {})
	if r.host.drain(); r.there.raw > 0 {
		t.Errorf("the sound sibling was sent %d bytes of repairs", r.there.raw)
	}
}

func TestASessionThatLeavesAJointAuditFinishesItAlone(t *testing.T) {
	r := newPairedRegion(t)
	for id := uint64(0); id < deltaRows; id += deltaRows / 10 {
		defer r.corrupt(r.host.to, id)()
	}
	r.audit([]*hop{r.host, r.there}, func(step int) {
		if step == 0 {
			r.relay.StepJointAudit(r.now)
			r.host.sender.resendRaw(r.now)
		}
	})
}
