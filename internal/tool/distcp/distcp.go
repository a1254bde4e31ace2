// Package distcp finds the tensors in a folder that torch.distributed.checkpoint wrote in its own format.
//
// The folder's .metadata is a pickle, which lists the chunks of each tensor and where in the ranks' .distcp files they lie.
// Each chunk is what torch.save writes: a zip archive, with the values uncompressed and a pickle of their layout.
package distcp

import (
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// MetadataName is the file that is written last, and so marks a checkpoint as whole.
const MetadataName = ".metadata"

// safetensorsTypes has the names that safetensors gives to PyTorch's types.
var safetensorsTypes = map[string]string{
	"float32": "F32", "float16": "F16", "bfloat16": "BF16", "bool": "BOOL", "uint8": "U8", "int8": "I8",
	"int16": "I16", "int32": "I32", "int64": "I64", "uint16": "U16", "uint32": "U32", "uint64": "U64",
}

// Chunk is a box of a tensor's elements, as one rank saved it.
type Chunk struct {
	// Tensor has the chunk's own shape and size. Its Offset is that of the archive: Locate finds the values.
	safetensors.Tensor
	// Corner is where it begins in the whole tensor, in each dimension.
	Corner []int64
	// File is its file's path within the folder.
	File string

	archiveBytes int64
	transformed  bool
}

// ReadMetadata lists the chunks of all tensors. It passes over other values, such as the number of a step.
func ReadMetadata(pickled []byte) (chunks []Chunk, _ error) {
	err := unpickle(pickled, func(metadata any) error {
		stored := map[string]any{}
		for _, entry := range entries(field(metadata, "storage_data")) {
			if corner := field(entry.Key, "offset"); corner != nil {
				stored[fmt.Sprint(field(entry.Key, "fqn").(string), size(corner))] = entry.Value
			}
		}
		for _, entry := range entries(field(metadata, "state_dict_metadata")) {
			if field(entry.Value, "chunks") == nil {
				continue
			}
			own, err := chunksOf(entry.Key.(string), entry.Value, stored)
			if err != nil {
				return err
			}
			chunks = append(chunks, own...)
		}
		return nil
	})
	return chunks, err
}

func chunksOf(name string, tensor any, stored map[string]any) (chunks []Chunk, _ error) {
	dtype := items(field(tensor, "properties").(*object).state)[0].(*object).name
	kind := cmp.Or(safetensorsTypes[dtype], dtype)
	whole := size(field(tensor, "size"))
	missing := safetensors.Volume(whole)
	for _, listed := range list(field(tensor, "chunks")) {
		shape, corner := size(field(listed, "sizes")), size(field(listed, "offsets"))
		place := stored[fmt.Sprint(name, corner)]
		if place == nil || !filepath.IsLocal(field(place, "relative_path").(string)) {
			return nil, fmt.Errorf("it puts the part of %s at %v in no file of its folder", name, corner)
		}
		chunk := Chunk{
			Tensor: safetensors.Tensor{
				Name: name, Type: kind, Shape: shape,
				Offset: int64(field(place, "offset").(int)), Bytes: safetensors.Volume(shape) * safetensors.ElementBytes(kind),
			},
			Corner: corner, File: field(place, "relative_path").(string),
			archiveBytes: int64(field(place, "length").(int)), transformed: field(place, "transform_descriptors") != nil,
		}
		if !chunk.fits(whole) {
			return nil, fmt.Errorf("its part of %s at %v does not fit the tensor, or its place in the file", name, corner)
		}
		chunks = append(chunks, chunk)
		missing -= safetensors.Volume(shape)
	}
	if missing != 0 {
		return nil, fmt.Errorf("the parts of %s do not make up its shape", name)
	}
	return chunks, nil
}

// mostElements keeps every size and offset that is worked out from a shape far from overflowing.
const mostElements = 1 << 50

// fits reports whether the chunk lies within a tensor of some shape, and its values within its archive.
func (c Chunk) fits(whole []int64) bool {
	if len(c.Shape) != len(whole) || len(c.Corner) != len(whole) {
		return false
	}
	room := int64(mostElements)
	for d, length := range whole {
		if length < 0 || length > room || c.Shape[d] < 0 || c.Corner[d] < 0 || c.Shape[d] > 0 && c.Corner[d] > length-c.Shape[d] {
			return false
		}
		room /= max(length, 1)
	}
	return c.Offset >= 0 && c.archiveBytes >= 0 && c.End() >= 0 && (c.transformed || c.Bytes <= c.archiveBytes)
}

// End is the least size of a file that has all of the chunk.
func (c Chunk) End() int64 { return c.Offset + c.archiveBytes }

// Locate returns where in its file the chunk's values begin. It reads them through, and fails unless
// they pass their checksum and lie in row-major order.
func (c Chunk) Locate(file io.ReaderAt) (offset int64, _ error) {
	if c.transformed {
		return 0, errors.New("is compressed or encrypted: save it with no extensions")
	}
	archive, err := zip.NewReader(io.NewSectionReader(file, c.Offset, c.archiveBytes), c.archiveBytes)
	if err != nil {
		return 0, fmt.Errorf("is not where %s says (%w): copy the whole folder again, or save it in the default serialization format", MetadataName, err)
	}
	var layout bytes.Buffer
	for _, member := range archive.File {
		into := io.Discard
		if member.Name == "archive/data.pkl" {
			into = &layout
		}
		if err := readChecked(member, into); err != nil {
			return 0, err
		}
	}
	err = unpickle(layout.Bytes(), func(tensor any) error {
		// The arguments are those of torch._utils._rebuild_tensor_v2.
		arguments := tensor.(*object).arguments
		storage, skipped, shape, strides := items(arguments[0])[2].(string), arguments[1].(int), numbers(arguments[2]), numbers(arguments[3])
		values := archive.File[slices.IndexFunc(archive.File, func(f *zip.File) bool { return strings.HasSuffix(f.Name, "/data/"+storage) })]
		skippedBytes := int64(skipped) * safetensors.ElementBytes(c.Type)
		if !slices.Equal(shape, c.Shape) || values.Method != zip.Store || skippedBytes+c.Bytes != int64(values.UncompressedSize64) {
			return fmt.Errorf("is not what %s says, so the files are of different saves: copy the whole folder again", MetadataName)
		}
		if !isRowMajor(shape, strides) {
			return errors.New("was saved transposed: save its contiguous() in its place")
		}
		start, err := values.DataOffset()
		offset = c.Offset + start + skippedBytes
		return err
	})
	return offset, err
}

// readChecked passes a member whose CRC is zero, as torch.serialization.set_crc32_options(False) leaves it.
func readChecked(member *zip.File, into io.Writer) error {
	contents, err := member.OpenRaw()
	if err != nil {
		return fmt.Errorf("cannot be read: %w", err)
	}
	sum := crc32.NewIEEE()
	if _, err := io.Copy(io.MultiWriter(sum, into), contents); err != nil {
		return fmt.Errorf("cannot be read: %w", err)
	}
	if member.CRC32 != 0 && sum.Sum32() != member.CRC32 {
		return errors.New("fails its checksum: copy the file again")
	}
	return nil
}

func isRowMajor(shape, strides []int64) bool {
	for d, length := range shape {
		if length > 1 && strides[d] != safetensors.Volume(shape[d+1:]) {
			return safetensors.Volume(shape) == 0
		}
	}
	return true
}
