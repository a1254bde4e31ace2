package snapshot

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

func checksum(sum *xxh3.Hasher) string { return fmt.Sprintf("%016x", sum.Sum64()) }

// headerChecksum covers the metadata, and each tensor's name, type and shape. It does not depend on their order.
func headerChecksum(header safetensors.Header) string {
	var lines []string
	for _, tensor := range header.Tensors {
		lines = append(lines, fmt.Sprintln(tensor.Name, tensor.Type, tensor.Shape))
	}
	for key, value := range header.Metadata {
		if key != headerChecksumKey {
			lines = append(lines, fmt.Sprintln(key, value))
		}
	}
	slices.Sort(lines)
	sum := xxh3.New()
	fmt.Fprint(sum, lines)
	return checksum(sum)
}

// verifyChecksums reads an exported file through.
func verifyChecksums(file io.ReaderAt, header safetensors.Header) error {
	buffer := make([]byte, 256<<10)
	for _, tensor := range header.Tensors {
		sum := xxh3.New()
		if _, err := io.CopyBuffer(sum, io.NewSectionReader(file, tensor.Offset, tensor.Bytes), buffer); err != nil {
			return err
		}
		if checksum(sum) != header.Metadata[checksumKey+tensor.Name] {
			return fmt.Errorf("%s fails its checksum: copy the file again", tensor.Name)
		}
	}
	if sum, summed := header.Metadata[headerChecksumKey]; summed && sum != headerChecksum(header) {
		return errors.New("its header fails its checksum: copy the file again")
	}
	return nil
}
