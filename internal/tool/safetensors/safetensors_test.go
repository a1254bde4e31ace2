package safetensors

import (
	"bytes"
	"testing"
)

func sample() []byte {
	header := Header{Metadata: map[string]string{"by": "test"}, Tensors: []Tensor{
		{Name: "ids", Type: "I64", Shape: []int64{2}, Bytes: 16},
		{Name: "none", Type: "F32", Shape: []int64{0, 3}},
		{Name: "weight", Type: "BF16", Shape: []int64{2, 3}, Bytes: 12},
	}}
	return append(header.Encode(), "sixteen bytes...twelve bytes"...)
}

func read(file []byte) (Header, error) { return Read(bytes.NewReader(file), int64(len(file))) }

func TestOnlyAWholeFileIsRead(t *testing.T) {
	file := sample()
	header, err := read(file)
	if err != nil || header.Metadata["by"] != "test" || header.Tensors[0].Offset%8 != 0 || string(file[header.Tensors[2].Offset:]) != "twelve bytes" {
		t.Fatalf("%v, %v", header, err)
	}
	for length := range file {
		if _, err := read(file[:length]); err == nil {
			t.Errorf("the first %d of %d bytes are read", length, len(file))
		}
	}
	for old, new := range map[string]string{"bytes...": "bytes....", "[2,3]": "[2,4]", "[16,28]": "[15,27]", `"I64"`: `"I32"`, "[0,3]": "[0,x]"} {
		if _, err := read(bytes.Replace(file, []byte(old), []byte(new), 1)); err == nil {
			t.Errorf("it is read with %s for %s", new, old)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(sample())
	f.Fuzz(func(t *testing.T, file []byte) {
		header, _ := read(file)
		for _, tensor := range header.Tensors {
			if tensor.Offset < 8 || tensor.Bytes < 0 || tensor.Offset+tensor.Bytes > int64(len(file)) {
				t.Errorf("%v lies outside a file of %d bytes", tensor, len(file))
			}
		}
	})
}
