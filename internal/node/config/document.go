package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"go.yaml.in/yaml/v3"
)

// onlyDocument reads a file to its end, and refuses a second YAML document. Empty ones, as after a last "---", do not count.
func onlyDocument(text []byte) (only yaml.Node, err error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var next yaml.Node
		switch err := decoder.Decode(&next); {
		case errors.Is(err, io.EOF):
			return only, nil
		case err != nil:
			return only, err
		case len(next.Content) == 0 || next.Content[0].ShortTag() == "!!null":
		case only.IsZero():
			only = next
		default:
			return only, fmt.Errorf("line %d: a second YAML document begins: remove the `---`, and join the two", next.Line)
		}
	}
}
