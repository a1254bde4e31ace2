package traffic

import (
	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/client"
)

// Shape is a cluster's numbers of Raft groups and of partitions. The arithmetic here is that of docs/api.md.
type Shape struct{ Groups, Partitions int }

func (s Shape) groupOf(tableSeed, id uint64) int {
	return int(keyOf(tableSeed, id)%uint64(s.Partitions)) % s.Groups
}

func seedOf(table client.Table) uint64 {
	return xxh3.HashString(table.Name)<<20 | uint64(table.Format)<<16 | uint64(table.Dimension)
}

func keyOf(tableSeed, id uint64) uint64 {
	x := id ^ tableSeed
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
