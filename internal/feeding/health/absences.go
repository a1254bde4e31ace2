package health

import (
	"slices"
	"time"
)

// A relay that falls silent costs its partitions the seconds that it takes to notice. A dead one costs that once. One that
// comes and goes would take its jobs back each time, and cost it again and again, though it looks well whenever it can be seen.
//
// A connection that is closed costs no such wait, so a restart is not an absence.

// tooManyAbsences is how often a relay must have lately fallen silent. Once or twice can be any accident.
const tooManyAbsences = 3

// noteAbsence counts each silence once, however long it lasts.
func (j *Judge) noteAbsence(now time.Duration, r *record) {
	r.absences = slices.DeleteFunc(r.absences, func(began time.Duration) bool { return now-began > j.trialLength() })
	if now < j.excusedUntil {
		r.absences = nil // the sender itself may have been what fell silent
	}
	if r.connection == nil {
		return
	}
	if r.connection.Reading.Silent && !r.absent {
		r.absences = append(r.absences, now)
	}
	r.absent = r.connection.Reading.Silent
}

// comesAndGoes returns the evidence that a relay keeps falling silent, and has done so lately, while a sibling stays.
func (j *Judge) comesAndGoes(now time.Duration, r *record) (Evidence, bool) {
	if len(r.absences) == 0 || now-r.absences[len(r.absences)-1] > j.firstBackoff() {
		return Evidence{}, false
	}
	for _, witness := range j.siblings(r) {
		// A link that keeps being cut silences both relays, though not at the same moment.
		count := 0
		for _, began := range r.absences {
			if began-witness.lastSilent >= j.firstBackoff() {
				count++
			}
		}
		// On a link that loses packets, or on machines that are all too busy, one connection can be unlucky several times in a row.
		enough := tooManyAbsences
		if now-witness.lastLoss < j.firstBackoff() || now-witness.lastUnsteady < j.firstBackoff() {
			enough *= 2
		}
		if count >= enough && witness.state != Sick {
			return Evidence{Cause: ComesAndGoes, Witness: witness.name}, true
		}
	}
	return Evidence{}, false
}
