package plan

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestTheOriginIsSizedByWhatRunsOutFirst(t *testing.T) {
	model := Model{Bytes: 3e12, Format: row.FP16, Dimension: 128, Churn: 0.06, Per: time.Minute, Skew: 1.05, Head: 0.00005}
	machine := Machine{Cores: 32, Memory: 768e9}
	usual := model.Origin(machine, 4)
	// The lab's trainers publish 7,700 rows a second for each GB of this workload.
	if math.Abs(usual.RowsPerSecond/(7700*3000)-1) > 0.01 {
		t.Errorf("%.0f rows a second are published", usual.RowsPerSecond)
	}
	if want := 30 * 0.06 * (256 + 18) / 256 * usual.Holds; math.Abs(usual.History/want-1) > 0.01 || usual.Disk <= usual.History+usual.Holds {
		t.Errorf("history takes %.3g bytes of a disk's %.3g, want %.3g", usual.History, usual.Disk, want)
	}
	if manyCores := model.Origin(Machine{Cores: 256, Memory: 768e9}, 4); manyCores.Machines != 28 {
		t.Errorf("20.25 TB of memory take %d machines", manyCores.Machines)
	}
	if eight := model.Origin(machine, 8); eight.Machines <= usual.Machines {
		t.Errorf("eight regions take %d machines, and four %d", eight.Machines, usual.Machines)
	}
	model.Dimension = 16
	if narrow := model.Origin(machine, 4); narrow.ForCores < 7*usual.ForCores || narrow.ForMemory < 2*usual.ForMemory {
		t.Errorf("eight times as many rows take only %+v", narrow)
	}
	model.Bytes = 1e6
	if tiny := model.Origin(machine, 4); tiny.Machines != 3 || tiny.Holds != 1e6 {
		t.Errorf("a tiny model takes %+v", tiny)
	}
}
