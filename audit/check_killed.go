//go:build linux

package main

// checkKilled checks that no value of a killed trainer is ever seen over a write that began after its death.
func (v *findings) checkKilled() {
	for row, writes := range v.writes {
		for _, dead := range writes {
			if dead.Killed == 0 {
				continue
			}
			for _, later := range writes {
				if !later.acked || later.Sent <= dead.Killed || later.hash == dead.hash {
					continue
				}
				i, _ := v.find(int32(row), later.version)
				for _, f := range v.facts[row][i:] {
					if f.Hash == dead.hash && v.sighted[f.Seen] {
						v.breach("killed", "%s was killed at %s, but its %v for %s replaced version %d, which %s sent at %s",
							dead.Writer, seconds(dead.Killed), f.Seen, v.name(int32(row)), later.version, later.Writer, seconds(later.Sent))
					}
				}
			}
		}
	}
}
