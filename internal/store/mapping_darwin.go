package store

// advise does nothing: macOS has no transparent huge pages.
func advise([]byte, bool) {}
