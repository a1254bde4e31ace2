package store

// macOS has no advice about huge pages.

func keepSmall([]byte) {}
func makeHuge([]byte)  {}
func allowHuge([]byte) {}
