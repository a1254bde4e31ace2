package lifecycle

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// A tensor is an entry in the header of a safetensors file.
type tensor struct {
	Type    string `json:"dtype"`
	Shape   []int  `json:"shape"`
	Offsets [2]int `json:"data_offsets"`
}

// ReadTensors returns the bytes of each tensor of a well-formed safetensors file.
func ReadTensors(path string) (map[string][]byte, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	end := 8 + binary.LittleEndian.Uint64(file)
	var header map[string]tensor
	if err := json.Unmarshal(file[8:end], &header); err != nil {
		return nil, err
	}
	tensors := map[string][]byte{}
	for name, t := range header {
		tensors[name] = file[end:][t.Offsets[0]:t.Offsets[1]]
	}
	return tensors, nil
}

// writeCheckpoint writes a model as a trainer would save it.
func writeCheckpoint(path string, model tables) error {
	var data []byte
	header := map[string]tensor{}
	add := func(name, kind string, content []byte, shape ...int) {
		header[name] = tensor{kind, shape, [2]int{len(data), len(data) + len(content)}}
		data = append(data, content...)
	}
	for _, table := range []string{items, recent} {
		ids, values := model[table].flatten()
		var packed []byte
		for _, id := range ids {
			packed = binary.LittleEndian.AppendUint64(packed, id)
		}
		add(table+".ids", "I64", packed, len(ids))
		add(table+".weight", "F32", values, len(ids), dimension)
	}
	add(tower+".0", "F32", []byte(model[tower][0]), dimension)
	text, err := json.Marshal(header)
	if err != nil {
		return err
	}
	file := binary.LittleEndian.AppendUint64(nil, uint64(len(text)))
	return os.WriteFile(path, append(append(file, text...), data...), 0o644)
}

// readExport returns the rows in an export's folder, by their tables' full names.
func (o *operator) readExport(folder string) map[string]rows {
	paths, err := filepath.Glob(filepath.Join(folder, "*.safetensors"))
	o.must(err)
	exported := map[string]rows{}
	for _, path := range paths {
		tensors, err := ReadTensors(path)
		o.must(err)
		for name, ids := range tensors {
			table, hasIDs := strings.CutSuffix(name, ".ids")
			if !hasIDs {
				continue
			}
			if exported[table] == nil {
				exported[table] = rows{}
			}
			count, weights := len(ids)/8, tensors[table+".weight"]
			for i := range count {
				id := binary.LittleEndian.Uint64(ids[8*i:])
				value, isLayer := tensors[table+"."+strconv.FormatUint(id, 10)]
				if !isLayer {
					width := len(weights) / count
					value = weights[i*width:][:width]
				}
				exported[table][id] += string(value) // So a row that appears twice is wrong.
			}
		}
	}
	return exported
}
