package traffic

import "github.com/larkfeed/freshet/client"

// judgedPart returns the part of each table whose rows are judged: the slice's own, or one
// piece of it that the seed picks. A host can scan such a part without reading the other rows.
//
// Its rows are written, looked up and probed as often as any others.
func (o Options) judgedPart() client.Part {
	pieces := uint32(o.JudgeOneIn)
	return client.Part{
		Index: uint32(o.Slice.Index)*pieces + uint32(o.Seed%uint64(pieces)),
		Count: uint32(max(o.Slice.Count, 1)) * pieces,
	}
}

// sample returns a test of whether a row is judged, or nil if all are.
func (t *Traffic) sample() func(row int) bool {
	if t.options.JudgeOneIn == 1 {
		return nil
	}
	part := t.options.judgedPart()
	return func(row int) bool {
		name, id := t.model.Name(row)
		table := t.tables[name]
		return part.Holds(client.Table{Name: name, Format: table.format, Dimension: table.dimension}, id)
	}
}
