//go:build !purego

package delta

// These are to the loops of codes.go what fast_amd64.go is to those of floats.go.

func regridFast(words []uint32, slope, intercept int64) (done int) {
	if max(slope, -slope)*maxCode+max(intercept, -intercept) >= 1<<31 {
		return 0 // it would overflow a lane
	}
	done = fastCount(words)
	if done > 0 {
		regrid(&words[0], done, int32(slope), int32(intercept))
	}
	return done
}

func movedFast(w *words) (done int, sizes, squares int64) {
	done = fastCount(w.bases)
	if done == 0 {
		return 0, 0, 0
	}
	sum, sumOfSquares := sumSteps(&w.bases[0], &w.values[:done][0], done)
	return done, int64(sum), int64(sumOfSquares)
}

func splitCodesFast(shift uint32, w *words, p *parts) (done int) {
	done = fastCount(w.bases)
	if done > 0 {
		splitCodes(w, p, done, shift)
	}
	return done
}

func joinCodesFast(shift uint32, w *words, p *parts) (done int) {
	done = fastCount(w.bases)
	if done > 0 {
		joinCodes(w, p, done, shift)
	}
	return done
}

func leansFast(w *words, p *parts) (done int) {
	done = fastCount(w.bases)
	if done > 0 {
		pickLeans(&p.contexts[:done][0], &w.bases[0], done)
	}
	return done
}

func widenCodesFast(words []uint32, packed []byte) (done int) {
	done = fastCount(words)
	if done > 0 {
		widenBytes(&words[0], &packed[:done][0], done)
	}
	return done
}

func narrowCodesFast(packed []byte, words []uint32) (done int) {
	done = fastCount(words)
	if done > 0 {
		narrowBytes(&packed[:done][0], &words[0], done)
	}
	return done
}

//go:noescape
func regrid(words *uint32, count int, slope, intercept int32)

//go:noescape
func sumSteps(bases, values *uint32, count int) (sizes, squares uint32)

//go:noescape
func splitCodes(w *words, p *parts, count int, shift uint32)

//go:noescape
func joinCodes(w *words, p *parts, count int, shift uint32)

//go:noescape
func pickLeans(contexts, bases *uint32, count int)

//go:noescape
func widenBytes(words *uint32, packed *byte, count int)

//go:noescape
func narrowBytes(packed *byte, words *uint32, count int)
