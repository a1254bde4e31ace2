package history

// Thrice keeps a value three times, so that one flipped bit does not change it. It is for claims and seals that
// wait in memory: a false one shows a loss that never was, which only an override ends. The zero Thrice has the zero value.
type Thrice[T comparable] [3]T

// Keep returns a Thrice of a value.
func Keep[T comparable](value T) Thrice[T] { return Thrice[T]{value, value, value} }

// Get returns the value that two of the three have.
func (t Thrice[T]) Get() T {
	if t[0] == t[1] {
		return t[0]
	}
	return t[2]
}
