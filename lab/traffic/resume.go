package traffic

// ExpectResume must come before each `freshet resume`, which raises the versions that rows are shown under.
func (t *Traffic) ExpectResume() { t.record.ExpectResume() }
