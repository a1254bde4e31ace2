package store

// macOS has no advice about huge pages.

func keepSmall([]byte) {}
func makeHuge([]byte)  {}
func allowHuge([]byte) {}

// discard does nothing, since macOS does not promise zeros for pages that it is told to free.
func discard([]byte) (done bool) { return false }

func startHuge([]byte) {}
