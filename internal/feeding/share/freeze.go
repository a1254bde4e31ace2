package share

// EndLeases is for a relay that finds that its clock has stood still. Its sibling may have borrowed its share meanwhile.
func (l *Loans) EndLeases() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ownUntil, l.borrowedUntil = 0, 0
	l.rented, l.brokered.rented = grant{}, grant{}
}
