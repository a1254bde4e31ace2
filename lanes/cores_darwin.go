package main

// pinnableCores lists none, since macOS cannot keep a process to some cores.
func pinnableCores() []string { return nil }
