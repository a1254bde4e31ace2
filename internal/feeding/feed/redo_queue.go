package feed

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// RedoBatch is an encoded wire.RedoBatch, in parts that go end to end. Nobody may write to them.
type RedoBatch = [][]byte

// redoBatchBytes is the size at which a batch takes no more steps. A replay holds one batch at a time.
const redoBatchBytes = 1 << 20

// redoQueue is the steps that wait for the disk, in order. The zero value is empty.
//
// A dense layer waits as the store's own bytes, in a batch of its own, and a newer version takes its place.
// No frontier is logged between the two, so nothing claims the older. Layers therefore take no memory here,
// and a disk that is slower than they change skips versions, as a link does.
type redoQueue struct {
	// closed has the batches that take no more steps. That of a replaced layer is nil.
	closed    []RedoBatch
	open      RedoBatch
	openBytes int
	// bytes is the size of all steps, without the values of layers.
	bytes int64
	// replaceable finds the layers on which no later step depends.
	replaceable map[layerID]queuedLayer
}

type layerID struct {
	table row.Table
	key   row.Key
}

type queuedLayer struct {
	version row.Version
	batch   int
}

func (q *redoQueue) add(step *wire.RedoStep) {
	if restamp := step.GetRestamp(); step.Repairs != nil || restamp != nil && row.Table(restamp.Table).Dense() {
		clear(q.replaceable) // these steps speak of the very version that they met
	}
	if layer := step.GetRow(); len(layer.GetData()) > 0 && row.Table(layer.Table).Dense() {
		q.addLayer(step)
		return
	}
	encoded := encodeRedo(&wire.RedoBatch{Steps: []*wire.RedoStep{step}})
	q.open = append(q.open, encoded)
	q.bytes += int64(len(encoded))
	if q.openBytes += len(encoded); q.openBytes >= redoBatchBytes {
		q.closeBatch()
	}
}

func (q *redoQueue) addLayer(step *wire.RedoStep) {
	q.closeBatch()
	layer := step.GetRow()
	id, version := layerID{row.Table(layer.Table), row.Key(layer.Key)}, row.Version(layer.Version)
	if older, waits := q.replaceable[id]; waits && older.version < version {
		q.closed[older.batch] = nil
	}
	if step.Repairs == nil {
		if q.replaceable == nil {
			q.replaceable = map[layerID]queuedLayer{}
		}
		q.replaceable[id] = queuedLayer{version, len(q.closed)}
	}
	head := layerHead(step)
	q.closed = append(q.closed, RedoBatch{head, layer.Data})
	q.bytes += int64(len(head))
}

func (q *redoQueue) closeBatch() {
	if len(q.open) > 0 {
		q.closed, q.open, q.openBytes = append(q.closed, q.open), nil, 0
	}
}

// take empties the queue. The fields of opening go in the first batch, and those of closing in the last.
func (q *redoQueue) take(opening, closing *wire.RedoBatch) []RedoBatch {
	batches := slices.DeleteFunc(q.closed, func(batch RedoBatch) bool { return batch == nil })
	batches = append(batches, append(q.open, encodeRedo(closing)))
	if first := encodeRedo(opening); len(first) > 0 {
		batches[0] = slices.Insert(batches[0], 0, first)
	}
	*q = redoQueue{}
	return batches
}

// The numbers of the fields that lead from a wire.RedoBatch to a layer's value.
const stepsField, rowField, dataField protowire.Number = 1, 3, 6

// layerHead encodes a batch of one layer's step, all but for the value, which comes last.
func layerHead(step *wire.RedoStep) []byte {
	layer := step.GetRow()
	head := func(fields proto.Message, last protowire.Number, inner []byte) []byte {
		encoded := protowire.AppendTag(encodeRedo(fields), last, protowire.BytesType)
		return append(protowire.AppendVarint(encoded, uint64(len(inner)+len(layer.Data))), inner...)
	}
	ofPiece := head(&wire.Piece{Table: layer.Table, Key: layer.Key, Version: layer.Version, Checksum: layer.Checksum}, dataField, nil)
	ofStep := head(&wire.RedoStep{Frontier: step.Frontier, Repairs: step.Repairs}, rowField, ofPiece)
	return head(&wire.RedoBatch{}, stepsField, ofStep)
}

// decodeBatch decodes any batch. In one that layerHead began, the layer's value stays a part of the encoded bytes.
func decodeBatch(encoded []byte) (*wire.RedoBatch, error) {
	batch := new(wire.RedoBatch)
	ofBatch, rest := cutLastField(encoded, stepsField)
	ofStep, rest := cutLastField(rest, rowField)
	ofPiece, value := cutLastField(rest, dataField)
	if len(value) < leastKeptInPlace || len(value) < len(encoded)/100*99 {
		return batch, proto.Unmarshal(encoded, batch)
	}
	step, layer := new(wire.RedoStep), new(wire.Piece)
	err := errors.Join(proto.Unmarshal(ofBatch, batch), proto.Unmarshal(ofStep, step), proto.Unmarshal(ofPiece, layer))
	layer.Data, step.Change = value, &wire.RedoStep_Row{Row: layer}
	batch.Steps = append(batch.Steps, step)
	return batch, err
}

// leastKeptInPlace is the size below which a value is copied as usual. So is one that would keep much else of its batch alive.
const leastKeptInPlace = 64 << 10

// cutLastField returns the fields before a message's last, and the contents of that. Those are nil unless it has the given number.
func cutLastField(message []byte, number protowire.Number) (before, contents []byte) {
	for rest := message; len(rest) > 0; {
		found, kind, length := protowire.ConsumeField(rest)
		if length < 0 {
			break
		}
		if length == len(rest) && found == number && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(rest)
			contents, _ = protowire.ConsumeBytes(rest[tag:])
			return message[:len(message)-length], contents
		}
		rest = rest[length:]
	}
	return message, nil
}

// encodeRedo encodes some fields of a message: two encoded messages, end to end, decode as one.
func encodeRedo(fields proto.Message) []byte {
	encoded, _ := proto.Marshal(fields) // fails only on a string, and a batch has none
	return encoded
}
