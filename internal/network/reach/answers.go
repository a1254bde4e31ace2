package reach

import (
	"net/netip"
	"slices"
)

// Answers has the addresses of some names, each in ascending order.
type Answers map[string][]netip.Addr

// LastAnswers returns what the process knows of names, so that its next run can Recall that.
func LastAnswers() Answers { return names.lastAnswers() }

// Recall takes in an earlier run's answers. Each is used only once a lookup of its name has failed or hung.
func Recall(earlier Answers) { names.recall(earlier) }

func (b *book) lastAnswers() Answers {
	b.mu.Lock()
	defer b.mu.Unlock()
	answers := Answers{}
	for host, n := range b.names {
		known := n.addresses
		if len(known) == 0 {
			known = n.recalled
		}
		if len(known) > 0 {
			answers[host] = slices.SortedFunc(slices.Values(known), netip.Addr.Compare)
		}
	}
	return answers
}

func (b *book) recall(earlier Answers) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for host, addresses := range earlier {
		if b.names[host] == nil {
			b.names[host] = &name{}
		}
		b.names[host].recalled = addresses
	}
}
