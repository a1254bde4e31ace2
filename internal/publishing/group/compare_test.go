package group_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// forge changes every value in an image.
func (h *history) forge(image io.Reader, mask byte) io.Reader {
	contents, _ := io.ReadAll(image)
	for _, id := range h.ids {
		if value := h.rows[table.Key(id)].Value; value != nil {
			forged := bytes.Clone(value)
			forged[len(forged)-1] ^= mask
			contents = bytes.ReplaceAll(contents, value, forged)
		}
	}
	return bytes.NewReader(contents)
}

// restartForged restarts all machines from checkpoints that hold every row, each under its own forgery.
func (w *world) restartForged(forgeries ...byte) {
	w.converge()
	w.run(35 * time.Second) // an idle node checkpoints
	w.forged = true
	for i, m := range w.machines {
		m.process, m.forgery = nil, forgeries[i]
		m.cold = i > 0 // so that the first seat wins the election
		m.start()
	}
	w.run(100 * time.Millisecond)
	for _, m := range w.machines {
		m.forgery = 0
	}
}

func TestAMemberWithWrongRowsIsOutvoted(t *testing.T) {
	for name, forgeries := range map[string][]byte{"leader": {1, 0, 0}, "follower": {0, 0, 1}} {
		t.Run(name, func(t *testing.T) {
			script(t, 3, 1, func(w *world) {
				w.restartForged(forgeries...)
				audits := w.counts["audits"]
				w.await(3*time.Second, func() string {
					if w.leader(0) != w.machines[0] {
						return "the first seat has not led"
					}
					return ""
				})
				w.run(20 * time.Second)
				for i, m := range w.machines {
					if s := m.process.status(0); s.Outvoted != uint64(forgeries[i]) || s.Disputed {
						w.violate("%s has status %+v", m.name, s)
					}
				}
				if w.counts["audits"] == audits {
					w.violate("the regions were not audited")
				}
			})
		})
	}
}

func TestWithNoMajorityNobodyGivesUpRowsOrAudits(t *testing.T) {
	w := newWorld(*from, 3, 1)
	if err := w.play(func() {
		w.begin()
		w.run(5 * time.Second)
		w.restartForged(0, 1, 2)
		audits := w.counts["audits"]
		w.run(20 * time.Second)
		for _, m := range w.machines {
			if s := m.process.status(0); !s.Disputed || s.Outvoted > 0 || !s.Voting || w.counts["audits"] != audits {
				w.violate("after %d audits, %s has status %+v", w.counts["audits"]-audits, m.name, s)
			}
		}
	}); err != nil {
		t.Error(err)
	}
}

// Two against one would otherwise destroy the only right copy.
func TestAMemberThatCopiedWrongRowsIsNoSecondWitness(t *testing.T) {
	w := newWorld(*from, 3, 1)
	if err := w.play(func() {
		w.begin()
		w.run(5 * time.Second)
		w.restartForged(1, 0, 0)
		copier, keeper := w.machines[1], w.machines[2]
		copier.process, copier.folder = nil, disk.NewMemory()
		copier.start()
		for range 2 {
			w.run(20 * time.Second)
			// A follower applies entries in bulk, so at any one moment it may be a few behind.
			w.await(2*time.Second, func() string {
				if how := keeper.process.watchers[0].differs(); strings.HasPrefix(how, "it has applied") {
					return how
				}
				return ""
			})
			if s := keeper.process.status(0); !s.Disputed || s.Voters < 3 || keeper.process.watchers[0].differs() != "" {
				w.violate("the member with the right rows has status %+v", s)
			}
			copier.stop(time.Second) // it must not forget where its rows came from
		}
	}); err != nil {
		t.Error(err)
	}
}

// `freshet verify` waits for this audit. A leader that kept beginning new rounds would never see a slow member's digest of the latest.
func TestAnAuditEndsThoughTheOtherMembersAreSlow(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.run(10 * time.Second)
		w.await(5*time.Second, w.leads(w.machines[0]))
		for _, m := range w.machines[1:] {
			m.process.digestDelay = 6 * time.Second
		}
		w.run(10 * time.Second)
		audits := w.counts["audits"]
		w.run(30 * time.Second)
		if w.counts["audits"] == audits {
			w.violate("no audit has ended")
		}
	})
}

func TestAnAuditEndsHoweverSlowTheOtherMembersAre(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.run(10 * time.Second)
		w.await(5*time.Second, w.leads(w.machines[0]))
		for _, m := range w.machines[1:] {
			m.process.digestDelay = 25 * time.Second
		}
		w.run(10 * time.Second)
		audits := w.counts["audits"]
		if w.run(2 * time.Minute); w.counts["audits"] == audits {
			w.violate("no audit has ended")
		}
	})
}
