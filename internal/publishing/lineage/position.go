package lineage

import "github.com/larkfeed/freshet/internal/model/history"

// Position returns how far the log has got, and by which terms.
func (l *Refusals) Position() history.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.past.position
}
