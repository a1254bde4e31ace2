package record

// Each `freshet resume` adds one era to the versions of the groups that it resumes. Rows that have not been published since
// are then shown under the first version of that era. In a run with no resume, a value has only the version of its publish.

// perEra is how many versions an era has.
const perEra = 10_000_000_000_000_000

// ExpectResume must come before each call of `freshet resume`.
func (r *Record) ExpectResume() { r.resumes.Add(1) }

// isRaised reports whether a resume can have had a state that was published under one version be shown under another.
func (r *Record) isRaised(published, shown uint64) bool {
	return published/perEra < shown/perEra && shown/perEra <= r.resumes.Load()
}
