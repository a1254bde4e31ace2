package group

import (
	"errors"
	"io/fs"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// reload replaces a machine that memory has damaged, by loading the checkpoint and replaying the
// log. Neither has the damage, since an image that meets it is not saved. The member forgets no vote
// and no entry, so it is safe even while the other two are down, or are reloading too.
func (m *member) reload(now time.Duration) {
	if m.saving || m.phase != running {
		m.foundDamagedAt = now
		return // a later poll will call again
	}
	m.log.Error("found damage in memory, and is loading the group from disk again: check this machine's memory")
	m.reloads++
	m.reloadedAt = now
	m.stop(reloading)
	m.saving, m.condition, m.confirmations.currentAsOf = true, Condition{}, 0
	var saved imageHeader
	var failure error
	m.node.run(Lane(m.number), func(now time.Duration) error {
		saved, failure = m.loadCheckpoint(now, m.node.options.Folder, m.id)
		if errors.Is(failure, fs.ErrNotExist) || errors.Is(failure, disk.ErrDamaged) {
			return nil
		}
		return failure
	}, func(time.Duration) {
		m.node.write(nil, func(time.Duration, []wal.Entry) { // startFrom needs no write to be on its way
			m.saving = false
			m.storage.evict(len(m.storage.cache)) // the damage may be in an entry
			if m.phase != gone {
				m.replayFrom(saved, failure)
			}
		})
	})
}

func (m *member) replayFrom(saved imageHeader, failure error) {
	if failure != nil || saved.Member != m.id {
		if m.storage.base != founding {
			m.beginQuarantine()
			log := m.orphanInMemory()
			m.giveUp("its rows are damaged in memory, and its checkpoint is missing or damaged too", func(now time.Duration) (bool, error) {
				_, err := m.quarantineOrphan(now, log)
				return true, err
			})
			return
		}
		saved = imageHeader{At: founding, Membership: m.firstMembership}
		m.onMachine(m.machine.Reset, nil)
	}
	w := m.startFrom(saved)
	m.findPending()
	m.restartAfterLoad(w)
}
