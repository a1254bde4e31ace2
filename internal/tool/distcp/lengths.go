package distcp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

// The pickle library allocates whatever length it reads, and takes quadratic time over a long integer.
// So a pickle is walked first, by the sizes of its opcodes' arguments, which Python's pickletools lists.

const (
	stop, global, frame = '.', 'c', 0x95
	// These are the binary opcodes of protocols 2 to 5, but for integers of more than 255 bytes.
	withoutArgument = "()012NQR]abdelostu}\x81\x85\x86\x87\x88\x89\x8f\x90\x91\x92\x93\x94"
)

var (
	// numberBytes has the size of an argument that is a number, and lengthBytes that of the length ahead of any other.
	numberBytes = map[byte]int{'K': 1, 'h': 1, 'q': 1, 0x80: 1, 'M': 2, 'J': 4, 'j': 4, 'r': 4, 'G': 8}
	lengthBytes = map[byte]int{'C': 1, 'U': 1, 0x8a: 1, 0x8c: 1, 'B': 4, 'T': 4, 'X': 4, 0x8d: 8, 0x8e: 8, 0x96: 8, frame: 8}

	errCutShort = errors.New("it is cut short, or a length in it is damaged")
)

// checkLengths fails unless all that a pickle announces lies within it.
func checkLengths(rest []byte) error {
	for len(rest) > 0 {
		opcode := rest[0]
		size := numberBytes[opcode] + lengthBytes[opcode]
		if 1+size > len(rest) {
			break
		}
		var word [8]byte
		copy(word[:], rest[1:1+lengthBytes[opcode]])
		length := binary.LittleEndian.Uint64(word[:])
		rest = rest[1+size:]
		switch {
		case opcode == stop:
			return nil
		case length > uint64(len(rest)):
			return errCutShort
		case opcode == frame: // its length is that of the opcodes that follow
		case opcode == global: // a module and a name, each on a line
			_, rest, _ = bytes.Cut(rest, []byte("\n"))
			_, rest, _ = bytes.Cut(rest, []byte("\n"))
		case size == 0 && bytes.IndexByte([]byte(withoutArgument), opcode) < 0:
			return fmt.Errorf("it is not as PyTorch writes it (opcode %#x)", opcode)
		default:
			rest = rest[length:]
		}
	}
	return errCutShort
}
