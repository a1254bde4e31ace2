//go:build !amd64 || purego

package bitstack

// Without assembly, plain Go does all of the work.

func (w *Writer) pushMaskedFast(_, _ []uint32, _ uint32) (done int)    { return 0 }
func (r *Reader) popMaskedFast(words, _ []uint32, _ uint32) (left int) { return len(words) }
func (r *Reader) popAllFast(_, _ []uint32) bool                        { return false }
