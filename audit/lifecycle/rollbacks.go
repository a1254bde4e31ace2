package lifecycle

import (
	"slices"
	"time"
)

// This file has the steps of docs/rollback.md.

// passRestorePoint lets one go by, with no change near it.
func (o *operator) passRestorePoint() bool {
	const margin = 250 * time.Millisecond
	point := time.Now().Add(margin + o.RestorePeriod).Truncate(o.RestorePeriod)
	time.Sleep(time.Until(point) + margin)
	o.points = append(o.points, o.snapshot(point))
	return o.train() // So that there is something to undo.
}

// A past is a release as it was at a restore point, and as it is.
type past struct {
	snapshot
	then, now *release
}

func (p past) time() string { return p.at.UTC().Format(time.RFC3339) }

// isForgotten reports whether the origin may no longer know that the release was whole. It remembers 16 openings and closings of a table.
func (p past) isForgotten() bool { return p.now.loads-p.then.loads >= 16/2 }

// drawPast returns a release that has changed since a restore point which is well within the history.
func (o *operator) drawPast() (p past, found bool) {
	point, found := draw(o.random, o.points, func(s snapshot) bool {
		return time.Since(s.at) < o.History*3/4 && slices.ContainsFunc(o.releases, s.differs)
	})
	if !found {
		return p, false
	}
	r, _ := draw(o.random, o.releases, point.differs)
	return past{point, point.releases[r.name], r}, true
}

// obstacle says why the manual lets no rollback reach a past, or is empty.
func (o *operator) obstacle(p past) string {
	switch {
	case p.at.Before(o.rescued):
		return "a rescue came after that time"
	case p.at.Before(p.now.dropped):
		return "a drop came after that time"
	case p.then.stage == loading && isServed(p.now):
		return "the release was still loading"
	}
	return ""
}

// exportPast leaves an export that goBack may import like any other.
func (o *operator) exportPast() bool {
	p, found := o.drawPast()
	if !found || o.obstacle(p) != "" {
		return false
	}
	then := *p.then
	if then.receipts == whole && (isServed(p.now) && p.now.filled.After(p.at) || p.isForgotten()) {
		then.receipts = unsure
	}
	o.write(export{snapshot: snapshot{p.at, map[string]*release{then.name: &then}}}, "--release", p.now.name, "--at", p.time())
	return true
}

func (o *operator) rollBack() bool {
	p, found := o.drawPast()
	if !found {
		return false
	}
	command := []string{"rollback", "--release", p.now.name, "--to", p.time()}
	if obstacle := o.obstacle(p); obstacle != "" {
		o.runRefused(obstacle, command...)
		return true
	}
	switch {
	case p.then.receipts == open, p.wouldCutBack(p.now):
		o.runRefused(string(p.then.receipts), command...)
		o.run(append(command, "--force")...)
	case p.mayBePartial(p.now), p.then.receipts == unsure, p.isForgotten():
		o.runOrConfirm("--force", command...)
	default:
		o.run(command...)
	}
	if p.then.receipts == whole {
		p.now.receipts = whole
	} else if p.now.receipts != whole {
		p.now.receipts = unsure
	}
	p.now.loads++
	p.now.tables = p.then.tables.clone()
	o.compareOrigin()
	o.run("rollback", "--release", p.now.name, "--resume-writers")
	return true
}
