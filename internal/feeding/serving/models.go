package serving

import (
	"cmp"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// ModelReady returns nil if every copy of a model may answer, and otherwise the first *NotReady.
func (n *Node) ModelReady(now time.Duration, model partition.Model) error {
	held := false
	for base := range n.Copies {
		if base.ID.Model != model {
			continue
		}
		held = true
		if err := copyOf(base).Ready(now); err != nil {
			return err
		}
	}
	if !held && model != partition.BaseModel { // the node has only just heard of it
		return &NotReady{Copy: model.Copy(0), Reason: Restoring, Age: replica.UnknownAge}
	}
	return nil
}

// Ready returns nil if the node is worth sending lookups to, and otherwise a *NotReady. Each lookup checks its own copies again.
//
// One model that is ready is enough, or a model that overloads its share would take all hosts out of service for the others.
// But after a start the node first waits for each model, for up to that model's target. A rolling restart goes by this,
// and must not stop the next host while this one still refuses a healthy model.
func (n *Node) Ready(now time.Duration) error {
	var firstRefusal error
	someReady := false
	for _, model := range n.Models() {
		refusal := n.ModelReady(now, model)
		if refusal != nil && n.awaits(now, model) {
			return refusal
		}
		firstRefusal = cmp.Or(firstRefusal, refusal)
		someReady = someReady || refusal == nil
	}
	if !someReady {
		return firstRefusal
	}
	n.hasBeenReady.Store(true)
	return nil
}

// awaits reports whether the node is still starting, and a model that is not ready may only be slow.
func (n *Node) awaits(now time.Duration, model partition.Model) bool {
	started := n.started.Load()
	return !n.hasBeenReady.Load() && started != nil && now-*started < n.Target(model)
}
