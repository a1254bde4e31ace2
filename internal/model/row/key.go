package row

// Key is a row's id, scrambled one-to-one. Ordinary ids, however regular, give keys that
// are spread evenly: the remainder picks a partition, and the leading bits
// both order a table and name a row briefly on the wire.
//
// The scramble is part of the wire and disk formats, and has no secret. So a trainer
// can choose its keys, and nothing may cost the square of their number if it does.
type Key uint64

// The multipliers of the SplitMix64 finalizer, and their inverses modulo 2^64.
const (
	firstFactor   = 0xbf58476d1ce4e5b9
	secondFactor  = 0x94d049bb133111eb
	firstInverse  = 0x96de1b173f119089
	secondInverse = 0x319642b2d24d8ec3
)

// Key returns the key of the row with the given id.
func (t Table) Key(id uint64) Key {
	x := id ^ uint64(t)
	x = (x ^ x>>30) * firstFactor
	x = (x ^ x>>27) * secondFactor
	return Key(x ^ x>>31)
}

// ID is the inverse of Key.
func (t Table) ID(key Key) uint64 {
	x := uint64(key)
	x = (x ^ x>>31 ^ x>>62) * secondInverse
	x = (x ^ x>>27 ^ x>>54) * firstInverse
	return x ^ x>>30 ^ x>>60 ^ uint64(t)
}
