package freshetv1

import "slices"

// mostListedPartitions keeps a [NotReady] within the trailers that gRPC's callers take by default.
const mostListedPartitions = 1024

// Shorten moves the ready partitions that are too many for the list into the bitmap.
func (x *NotReady) Shorten() {
	if len(x.ReadyPartitions) <= mostListedPartitions {
		return
	}
	more := x.ReadyPartitions[mostListedPartitions:]
	x.ReadyPartitions, x.MoreReadyPartitions = x.ReadyPartitions[:mostListedPartitions], make([]byte, slices.Max(more)/8+1)
	for _, p := range more {
		x.MoreReadyPartitions[p/8] |= 1 << (p % 8)
	}
}

// AllReadyPartitions returns those of the list and of the bitmap.
func (x *NotReady) AllReadyPartitions() []uint32 {
	ready := slices.Clip(x.GetReadyPartitions())
	for p := range uint32(8 * len(x.GetMoreReadyPartitions())) {
		if x.MoreReadyPartitions[p/8]&(1<<(p%8)) != 0 {
			ready = append(ready, p)
		}
	}
	return ready
}
