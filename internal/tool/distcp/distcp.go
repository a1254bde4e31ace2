// Package distcp finds the tensors in a folder that torch.distributed.checkpoint wrote in its own format.
//
// The folder's .metadata is a pickle, which lists the chunks of each tensor and where in the ranks' .distcp files they lie.
// Each chunk is what torch.save writes: a zip archive, with the values uncompressed and a pickle of their layout.
package distcp

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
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
	err := unpickle(bytes.NewReader(pickled), func(metadata any) error {
		stored := map[string]any{}
		for _, entry := range entries(field(metadata, "storage_data")) {
			if corner := field(entry.Key, "offset"); corner != nil {
				stored[fmt.Sprint(field(entry.Key, "fqn"), size(corner))] = entry.Value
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
	missing := safetensors.Volume(size(field(tensor, "size")))
	for _, listed := range list(field(tensor, "chunks")) {
		shape, corner := size(field(listed, "sizes")), size(field(listed, "offsets"))
		place := stored[fmt.Sprint(name, corner)]
		if place == nil || !filepath.IsLocal(field(place, "relative_path").(string)) {
			return nil, fmt.Errorf("it puts the part of %s at %v in no file of its folder", name, corner)
		}
		chunks = append(chunks, Chunk{
			Tensor: safetensors.Tensor{
				Name: name, Type: kind, Shape: shape,
				Offset: int64(field(place, "offset").(int)), Bytes: safetensors.Volume(shape) * safetensors.ElementBytes(kind),
			},
			Corner: corner, File: field(place, "relative_path").(string),
			archiveBytes: int64(field(place, "length").(int)), transformed: field(place, "transform_descriptors") != nil,
		})
		missing -= safetensors.Volume(shape)
	}
	if missing != 0 {
		return nil, fmt.Errorf("the parts of %s do not make up its shape", name)
	}
	return chunks, nil
}

// End is the least size of a file that has all of the chunk.
func (c Chunk) End() int64 { return c.Offset + c.archiveBytes }

// Locate returns where in its file the chunk's values begin. It fails unless they lie there in row-major order.
func (c Chunk) Locate(file io.ReaderAt) (offset int64, _ error) {
	if c.transformed {
		return 0, errors.New("is compressed or encrypted: save it with no extensions")
	}
	archive, err := zip.NewReader(io.NewSectionReader(file, c.Offset, c.archiveBytes), c.archiveBytes)
	if err != nil {
		return 0, fmt.Errorf("is not where %s says (%w): copy the whole folder again, or save it in the default serialization format", MetadataName, err)
	}
	layout, err := archive.Open("archive/data.pkl")
	if err != nil {
		return 0, err
	}
	defer layout.Close()
	err = unpickle(bufio.NewReader(layout), func(tensor any) error {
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

func isRowMajor(shape, strides []int64) bool {
	for d, length := range shape {
		if length > 1 && strides[d] != safetensors.Volume(shape[d+1:]) {
			return safetensors.Volume(shape) == 0
		}
	}
	return true
}
