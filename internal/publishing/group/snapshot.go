package group

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/fitness"
	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// fetchPause is the rest after a fetch that failed.
const fetchPause = 250 * time.Millisecond

// errFetch marks a failure of the network or the sender, as opposed to this node's disk.
var errFetch = errors.New("fetch")

// Snapshot prepares a group's state for another node's World.Fetch. It calls ready
// with a function that streams it, which may run beside calls of the Node. A
// snapshot holds only what is committed, so any member can give one, in any term.
func (n *Node) Snapshot(group int, spareBytes int64, ready func(stream func(io.Writer) error)) error {
	var m *member
	if group >= 0 && group < len(n.groups) {
		m = n.groups[group].member
	}
	if n.err != nil || m == nil || m.phase != running || m.handed.Index == 0 {
		return fmt.Errorf("this node holds nothing of group %d", group)
	}
	m.freeze(func(image Image, save func(io.Writer) error) {
		image.Limit(float64(spareBytes) / float64(max(m.condition.Held, 1)))
		ready(func(w io.Writer) error { return checkpoint.Encode(w, m.checkpointName(), save) })
	})
	return nil
}

// fetch takes up a leader's offer. The member leaves Raft, makes the snapshot its
// checkpoint, and starts from it just as it would after a crash.
func (m *member) fetch(now time.Duration, from string, offered uint64) {
	if m.saving || now < m.fetchAt || !m.node.hasRoomToFetch() || !m.hasTimeToFetch() {
		return
	}
	m.log.Info("fetching a snapshot", "from", from, "have", m.hard.Commit, "need", offered)
	m.stop(fetching)
	m.saving = true
	own, spareBytes := m.proof.excerpt(), m.node.spareForFetch()
	var header imageHeader
	var failure error
	m.node.run(Lane(m.number), func(now time.Duration) error {
		return m.inBulk(func(folder disk.FS) error {
			err := m.download(folder, from, offered, own, spareBytes)
			if errors.Is(err, errFetch) {
				failure, err = err, nil
			} else if err == nil {
				header, err = m.loadCheckpoint(now, folder, m.id)
			}
			return err
		})
	}, func(time.Duration) {
		m.node.write(nil, func(now time.Duration, _ []wal.Entry) {
			m.saving = false
			switch {
			case m.phase == gone:
			case failure != nil:
				m.log.Warn("the snapshot did not arrive", "error", failure)
				m.fetchAt = now + fetchPause
				m.restartAfterLoad(nil)
			default:
				m.log.Info("snapshot loaded", "index", header.At.Index)
				m.condition = Condition{} // its digest was of the rows that have gone
				m.restartAfterLoad(m.startFrom(header))
			}
		})
	})
}

// hasTimeToFetch has a node that is unwell or gives way fetch one snapshot at a time. Several would each take so long that their
// leaders' logs had moved on again. A strained node begins no spare one, and a group that waits for the member never waits its turn.
func (m *member) hasTimeToFetch() bool {
	n := m.node
	isWell := n.giveWay.rate == 0 && (n.fitness == nil || n.fitness.State == fitness.Healthy && len(n.fitness.Shed) == 0)
	switch {
	case isWell, m.need == needed, m.need == wanted && !n.giveWay.isStrained:
		return true
	case m.need == spare && n.giveWay.isStrained:
		return false
	}
	return !slices.ContainsFunc(n.groups, func(g *group) bool { return g.member != nil && g.member.phase == fetching })
}

// download runs on the machine's lane.
func (m *member) download(folder disk.FS, from string, offered uint64, own *excerpt, spareBytes int64) error {
	stream, err := m.node.options.World.Fetch(from, m.number, spareBytes)
	if err != nil {
		return fmt.Errorf("%w from %s: %w", errFetch, from, err)
	}
	defer stream.Close()
	name := m.checkpointName()
	var diskErr error
	err = checkpoint.Decode(stream, name, func(r io.Reader) error {
		header, err := readImageHeader(r)
		if err != nil {
			return err
		}
		if holds, _ := header.outline().judge(own); header.At.Index < offered || !holds || !header.Membership.has(m.id) {
			return errors.New("the snapshot is not the one that was offered")
		}
		header.Member, header.CopiedFrom = m.id, from
		m.machine.Sync()
		diskErr = checkpoint.Write(folder, name, name, func(w io.Writer) error {
			if err := header.writeTo(w); err != nil {
				return err
			}
			_, err := io.Copy(w, r)
			return err
		})
		return nil // if the stream was at fault, Decode says so
	})
	if err != nil {
		return fmt.Errorf("%w from %s: %w", errFetch, from, err)
	}
	return diskErr
}
