package coding

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/larkfeed/freshet/internal/coding/bitstack"
	"github.com/larkfeed/freshet/internal/coding/delta"
	"github.com/larkfeed/freshet/internal/row"
)

// A rival packs a block's values alone, given their bases.
type rival struct {
	name   string
	encode func(t row.Table, changes []Change) []byte
	decode func(t row.Table, block []byte, changes []Change) [][]byte
}

// TestRivals prints bytes a value, and MB/s each way, for each coder tried.
func TestRivals(t *testing.T) {
	if *ratings == "" {
		t.Skip("needs -ratings")
	}
	for _, format := range formats {
		for _, w := range workloads(t) {
			s := newSample(format, w.updates)
			line := fmt.Sprintf("%s %-15s", format, w.name)
			for _, r := range []rival{xorPlanes(), rice(), cells()} {
				line += " | " + r.name + " " + r.run(t, s)
			}
			_, perRow := s.blocks(new(Encoder))
			var estimate float64
			for _, c := range s.changes {
				_, size := Measure(s.table, c.Base, c.Value)
				estimate += float64(size) / float64(len(s.changes))
			}
			line += fmt.Sprintf(" | block %.1f measure %.1f classes %.1f", perRow, estimate, sizeClasses(s))
			if w.name == "mixed" || w.name[0] == 'g' {
				line += fmt.Sprintf(" entropy %.1f", entropy(format, w.updates))
			}
			fmt.Println(line)
		}
	}
}

func (r rival) run(t *testing.T, s sample) string {
	var size int
	encoding, decoding := time.Hour, time.Hour
	for range 5 {
		var encodes, decodes time.Duration
		size = 0
		for changes := range slices.Chunk(s.changes, blockRows) {
			start := time.Now()
			block := r.encode(s.table, changes)
			middle := time.Now()
			values := r.decode(s.table, block, changes)
			encodes, decodes, size = encodes+middle.Sub(start), decodes+time.Since(middle), size+len(block)
			for i, c := range changes {
				if !bytes.Equal(values[i], c.Value) {
					t.Fatalf("%s lost a row", r.name)
				}
			}
		}
		encoding, decoding = min(encoding, encodes), min(decoding, decodes)
	}
	megabytes := float64(len(s.changes)*s.table.Width()) / 1e6
	return fmt.Sprintf("%5.1f %4.0f %4.0f", float64(size)/float64(len(s.changes)), megabytes/encoding.Seconds(), megabytes/decoding.Seconds())
}

func wordBytes(t row.Table) int { return t.Format().Bytes(1) - t.Format().Bytes(0) }

// xorPlanes compresses each byte plane of value XOR base with zstd.
func xorPlanes() rival {
	writer, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(1))
	reader, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	return rival{"xor", func(t row.Table, changes []Change) (block []byte) {
		for plane, size := 0, wordBytes(t); plane < size; plane++ {
			flips := make([]byte, 0, len(changes)*t.Width())
			for _, c := range changes {
				for i := plane; i < len(c.Value); i += size {
					flips = append(flips, c.Value[i]^c.Base[i])
				}
			}
			block = writer.EncodeAll(flips, block)
		}
		return block
	}, func(t row.Table, block []byte, changes []Change) [][]byte {
		flips, _ := reader.DecodeAll(block, nil)
		values := slices.Collect(slices.Chunk(make([]byte, len(flips)), t.Width()))
		for plane, size := 0, wordBytes(t); plane < size; plane++ {
			for n, c := range changes {
				for i := plane; i < len(c.Base); i += size {
					values[n][i], flips = c.Base[i]^flips[0], flips[1:]
				}
			}
		}
		return values
	}}
}

// ordered returns the i-th weight's rank among the format's values, and its exponent.
func ordered(t row.Table, packed []byte, i int) (rank int32, exponent int) {
	switch t.Format() {
	case row.Int8:
		return int32(packed[i]), 0
	case row.FP32:
		word := int32(binary.LittleEndian.Uint32(packed[4*i:]))
		return word ^ word>>31&math.MaxInt32, int(word >> 23 & 0xff)
	}
	word := int16(binary.LittleEndian.Uint16(packed[2*i:]))
	if exponent = int(word >> 7 & 0xff); t.Format() == row.FP16 {
		exponent = max(exponent>>3, 1)
	}
	return int32(word ^ word>>15&math.MaxInt16), exponent
}

func putOrdered(t row.Table, packed []byte, i int, rank int32) {
	switch t.Format() {
	case row.Int8:
		packed[i] = byte(rank)
	case row.FP32:
		binary.LittleEndian.PutUint32(packed[4*i:], uint32(rank^rank>>31&math.MaxInt32))
	default:
		binary.LittleEndian.PutUint16(packed[2*i:], uint16(rank^rank>>15&math.MaxInt16))
	}
}

// rice codes the difference of ranks, with a parameter that is the row's less the base's exponent.
func rice() rival {
	const escape = 12
	var stack bitstack.Writer
	return rival{"rice", func(t row.Table, changes []Change) []byte {
		steps, exponents := make([]uint64, t.Dimension()), make([]int, t.Dimension())
		for _, c := range slices.Backward(changes) {
			guess := 0
			for i := range steps {
				from, exponent := ordered(t, c.Base, i)
				to, _ := ordered(t, c.Value, i)
				steps[i], exponents[i] = bitstack.Fold(to-from), exponent
				guess += bits.Len64(steps[i]) + exponent
			}
			height, best, shortest := stack.Height(), 0, uint(math.MaxUint)
			push := func(parameter int) {
				stack.Truncate(height)
				for i, step := range slices.Backward(steps) {
					if low := uint(min(max(parameter-exponents[i], 0), 31)); step>>low < escape {
						stack.PushRice(step, low)
					} else {
						stack.PushNumber(step)
						stack.PushUnary(escape)
					}
				}
				if stack.Height() < shortest {
					best, shortest = parameter, stack.Height()
				}
			}
			for lower := range 3 {
				push(max(guess/len(steps)-lower+1, 0))
			}
			push(best)
			stack.Push(uint64(best), 8)
			for _, b := range slices.Backward(c.Value[wordBytes(t)*len(steps):]) {
				stack.Push(uint64(b), 8)
			}
		}
		return stack.Finish(nil)
	}, func(t row.Table, block []byte, changes []Change) (values [][]byte) {
		r := bitstack.NewReader(block)
		for _, c := range changes {
			value := make([]byte, t.Width())
			for i := wordBytes(t) * t.Dimension(); i < len(value); i++ {
				value[i] = byte(r.Pop(8))
			}
			parameter := int(r.Pop(8))
			for i := range t.Dimension() {
				from, exponent := ordered(t, c.Base, i)
				step, low := r.PopUnary(), uint(min(max(parameter-exponent, 0), 31))
				if step == escape {
					step = r.PopNumber()
				} else {
					step = step<<low | r.Pop(low)
				}
				putOrdered(t, value, i, from+bitstack.Unfold(step))
			}
			values = append(values, value)
		}
		return values
	}}
}

// cells is package delta.
func cells() rival {
	var stack bitstack.Writer
	var encoder delta.Encoder
	var decoder delta.Decoder
	return rival{"cells", func(t row.Table, changes []Change) []byte {
		encoder.Start(&stack, t)
		for _, c := range slices.Backward(changes) {
			encoder.Push(c.Base, c.Value)
		}
		encoder.Finish()
		return stack.Finish(nil)
	}, func(t row.Table, block []byte, changes []Change) [][]byte {
		r := bitstack.NewReader(block)
		decoder.Start(&r, t, len(changes), len(changes))
		values := slices.Collect(slices.Chunk(make([]byte, len(changes)*t.Width()), t.Width()))
		for i, c := range changes {
			decoder.Pop(values[i], c.Base)
		}
		return values
	}}
}

// sizeClasses returns the ideal bytes a value, tables free, of coding the length
// of each difference of ranks given the base's exponent, and its bits plainly.
func sizeClasses(s sample) float64 {
	var counts [256][34]float64
	var total float64
	for _, c := range s.changes {
		for i := range s.table.Dimension() {
			from, exponent := ordered(s.table, c.Base, i)
			to, _ := ordered(s.table, c.Value, i)
			length := bits.Len64(uint64(max(int64(to)-int64(from), int64(from)-int64(to))))
			counts[exponent][length]++
			total += float64(length)
		}
	}
	for _, lengths := range counts {
		var all float64
		for _, count := range lengths {
			all += count
		}
		for _, count := range lengths {
			total += count * math.Log2(max(all, 1)/max(count, 1))
		}
	}
	return total/8/float64(len(s.changes)) + float64(s.table.Format().Bytes(0))
}
