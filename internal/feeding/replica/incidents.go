package replica

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"
)

// rememberIncidents is how long a node warns of something that it has put right by itself.
const rememberIncidents = time.Hour

// incidents is what a node's copies have come through, and an operator should still hear of.
type incidents struct {
	mu sync.Mutex
	// repairs counts the times that a copy has found damage in memory.
	repairs    int
	repairedAt time.Duration
	// falseHost is the last that offered a refill rows that were never published.
	falseHost string
	falseAt   time.Duration
	// lostLogUntil is a little after a copy last found that it holds what the origin has lost.
	lostLogUntil time.Duration
	// doubtUntil is a little after a copy was last kept from being restored by what witness has had.
	doubtUntil time.Duration
	witness    string
}

func (i *incidents) noteRepair(now time.Duration) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.repairs++
	i.repairedAt = now
}

// NoteFalseRows records that a host has offered rows that were never published.
func (n *Node) NoteFalseRows(now time.Duration, host string) {
	i := &n.incidents
	i.mu.Lock()
	defer i.mu.Unlock()
	i.falseHost, i.falseAt = host, now
}

func (i *incidents) noteLostLog(now time.Duration) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.lostLogUntil = now + 5*retryAfterDiverged
}

func (i *incidents) noteDoubt(now time.Duration, witness string) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if witness != "" || now >= i.doubtUntil {
		i.doubtUntil, i.witness = now+retryAfterDiverged, cmp.Or(witness, "another node of its region")
	}
}

// Incidents says what a relay or host has lately come through and what to do about it, or returns nil.
func (n *Node) Incidents(now time.Duration) error {
	i, keeping := &n.incidents, n.Keeping()
	i.mu.Lock()
	defer i.mu.Unlock()
	var lostLog, memory, refill error
	if onLostLog := i.lostLogUntil != 0 && now < i.lostLogUntil; onLostLog && keeping == NotYetKept {
		lostLog = errors.New("is saving publishes that the origin has lost: until it has, stop it only with SIGTERM")
	} else if onLostLog {
		lostLog = errors.New("holds publishes that the origin has lost, and takes no more: restart the origin on its newest folders, " +
			"or else see `freshet override --help`")
	} else if i.doubtUntil != 0 && now < i.doubtUntil {
		lostLog = fmt.Errorf("refuses lookups, because %s has seen publishes that the origin has lost: restart the origin on its newest folders, "+
			"or else see `freshet override --help`", i.witness)
	}
	if i.repairs > 0 && now-i.repairedAt < rememberIncidents {
		memory = fmt.Errorf("found damaged rows in memory and fetched them again (repairs since its start: %d): check this machine's memory", i.repairs)
	}
	if i.falseHost != "" && now-i.falseAt < rememberIncidents {
		refill = fmt.Errorf("refused rows from host %s that the origin has no record of. If the origin has lost data, that host may have the last copy: "+
			"see `freshet salvage`. If not, find out why the host had them, and start it on an empty folder", i.falseHost)
	}
	return errors.Join(lostLog, memory, refill)
}
