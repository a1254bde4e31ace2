package freeze

import (
	"testing"
	"time"
)

func TestReadinessCountsEveryJumpOfTheNodesThatALookupGivesUpOn(t *testing.T) {
	betweenTicks := func(m *machine, length time.Duration) {
		m.real, m.boot, m.wall = m.real+length, m.boot+length, m.wall+length
	}
	for name, play := range map[string]func(*machine){
		"it becomes overdue between two ticks": func(m *machine) {
			m.wall += time.Hour
			m.Tick(m.boot)
			betweenTicks(m, ProofTimeout)
		},
		"a smaller one is overdue already": func(m *machine) {
			m.wall += 3 * time.Second
			m.Tick(m.boot)
			m.run(ProofTimeout)
			stepped := m.reading("a", 1, time.Hour)
			stepped.Tier = OwnRegion
			m.ObserveSender(m.Generation(m.boot), stepped)
			m.Tick(m.boot)
		},
		"the node is cut off": func(m *machine) {
			m.run(ProofTimeout)
			m.wall += time.Hour
			m.Tick(m.boot)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			play(m)
			jump := m.ForCaller(new(Clock), m.boot, 0)
			if jump.By != time.Hour || !m.GiveUp(jump, m.boot, true) {
				t.Fatalf("a lookup does not give up on a jump of an hour: it has %+v", jump)
			}
			if counted := m.ForReadiness(); counted != jump.By {
				t.Errorf("readiness counts %v", counted)
			}
		})
	}
}

func TestReadinessCountsNoJumpOfACallers(t *testing.T) {
	m := newMachine(t)
	m.run(ProofTimeout)
	jump := m.ForCaller(new(Clock), m.boot, m.real+time.Hour)
	if !m.GiveUp(jump, m.boot, true) || m.ForReadiness() != 0 {
		t.Errorf("for a caller's jump of %v, readiness counts %v", jump.By, m.ForReadiness())
	}
}
