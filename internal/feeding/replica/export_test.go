package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// WordsOfBound returns each place in which the node keeps the bound of its catalog.
func (n *Node) WordsOfBound() []*time.Duration {
	b := n.model(partition.BaseModel).bound.Load()
	return []*time.Duration{&n.Catalog().Bound, &b[0], &b[1], &b[2]}
}
