package simulation

func (w *world) directRegions() []string {
	if w.mesh {
		return nil
	}
	return w.regions
}
