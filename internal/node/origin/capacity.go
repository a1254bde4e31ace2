package origin

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/freshet/internal/node/config"
)

// warnAtShareOfCapacity leaves an operator time to add machines.
const warnAtShareOfCapacity = 0.9

// groupCapacity returns each group's even share of the capacity, or zero for none. Ids are hashed to groups, so those fill together.
func groupCapacity(file *config.Config) int64 {
	groups := int64(file.Groups)
	return file.Origin.Capacity/groups + min(file.Origin.Capacity%groups, 1)
}

// checkCapacityFor refuses a release whose values would take the origin past its capacity, where the live trainer's new ids would be refused too.
// It goes by group 0, since the groups fill together. So call it on that group's leader.
func (o *origin) checkCapacityFor(valueBytes uint64) error {
	file := o.watcher.Current()
	capacity, held := uint64(file.Origin.Capacity), uint64(o.ledgers[0].View().RowBytes())*uint64(file.Groups)
	if capacity == 0 || valueBytes == 0 || held+valueBytes <= capacity {
		return nil
	}
	return fmt.Errorf("with as many rows as the live release its values take %s, and the origin already holds about %s of its capacity of %s: "+
		"retire a release, raise origin.capacity, or add --force if it has fewer rows", humanize.Bytes(valueBytes), humanize.Bytes(held), humanize.Bytes(capacity))
}

// capacityTrouble tells of the fullest of the groups that this node leads.
func (o *origin) capacityTrouble() error {
	file := o.watcher.Current()
	capacity := groupCapacity(file)
	if capacity == 0 {
		return nil
	}
	var fullest int64
	for group := range *o.terms.Load() {
		fullest = max(fullest, o.ledgers[group].View().RowBytes())
	}
	const remedy = "delete rows, or make room on the origin and the hosts and raise origin.capacity"
	switch share, whole := float64(fullest)/float64(capacity), humanize.Bytes(uint64(file.Origin.Capacity)); {
	case share >= 1:
		return fmt.Errorf("the rows have reached the capacity of %s, so it refuses new ids: %s", whole, remedy)
	case share >= warnAtShareOfCapacity:
		return fmt.Errorf("the rows take %d%% of the capacity of %s, at which it will refuse new ids: %s", int(100*share), whole, remedy)
	}
	return nil
}
