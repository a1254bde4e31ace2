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
	origin := func(machine Machine, regions int) Origin {
		return model.Origin(Sites{Machine: machine, Regions: regions, Links: 1})
	}
	usual := origin(machine, 4)
	// The lab's trainers publish 7,700 rows a second for each GB of this workload.
	if math.Abs(usual.RowsPerSecond/(7700*3000)-1) > 0.01 {
		t.Errorf("%.0f rows a second are published", usual.RowsPerSecond)
	}
	if want := 30 * 0.06 * (256 + 18) / 256 * usual.Holds; math.Abs(usual.History/want-1) > 0.01 || usual.Disk <= usual.History+usual.Holds {
		t.Errorf("history takes %.3g bytes of a disk's %.3g, want %.3g", usual.History, usual.Disk, want)
	}
	if manyCores := origin(Machine{Cores: 256, Memory: 768e9}, 4); manyCores.Machines != 28 {
		t.Errorf("20.25 TB of memory take %d machines", manyCores.Machines)
	}
	if eight := origin(machine, 8); eight.Machines <= usual.Machines {
		t.Errorf("eight regions take %d machines, and four %d", eight.Machines, usual.Machines)
	}
	model.Dimension = 16
	if narrow := origin(machine, 4); narrow.ForCores < 7*usual.ForCores || narrow.ForMemory < 2*usual.ForMemory {
		t.Errorf("eight times as many rows take only %+v", narrow)
	}
	model.Bytes = 1e6
	if tiny := origin(machine, 4); tiny.Machines != 3 || tiny.Holds != 1e6 {
		t.Errorf("a tiny model takes %+v", tiny)
	}
}

func TestEveryShapeDividesEvenlyAndItsFullestMachineHasRoom(t *testing.T) {
	for _, bytes := range []float64{1e6, 1e10, 5e11, 3e12} {
		for _, dimension := range []int{8, 128} {
			for _, sites := range []Sites{
				{Machine{8, 16e9}, 4, 1, 0}, {Machine{32, 768e9}, 3, 3, 0}, {Machine{2, 64e9}, 5, 5, 7}, {Machine{4, 1e9}, 1, 1, 8},
			} {
				model := Model{Bytes: bytes, Format: row.FP16, Dimension: dimension, Churn: 0.01, Per: time.Minute, Skew: 1, Head: 0.0001}
				shape, origin := model.Shape(sites), model.Origin(sites)
				if shape.Partitions%shape.Groups != 0 || shape.Partitions%(shape.Shards*sites.Links) != 0 || sites.Shards != 0 && shape.Shards != sites.Shards {
					t.Errorf("%g bytes on %+v have %+v", bytes, sites, shape)
				}
				fullest := math.Ceil(3*float64(shape.Groups)/float64(origin.Machines)) / float64(shape.Groups)
				forCores, forMemory := model.machinesNeeded(sites)
				if origin.Machines > 3*shape.Groups || origin.Holds != fullest*bytes || fullest*max(forCores, forMemory)/3 > 1 {
					t.Errorf("%g bytes on %+v have %+v and %+v", bytes, sites, shape, origin)
				}
			}
		}
	}
}
