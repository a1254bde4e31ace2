package snapshot

import "regexp"

// A sharded TorchRec collection returns its tables' columns by kind of sharding and by rank, and a ranker's in the order of its
// configuration. A tower that was trained on one order scores wrongly on the other. No checkpoint records either order, nor whether
// the tower reads by position, and one that was gathered does not even show that the model was sharded. So only the operator can tell.

// collectionTable matches a table's weight in a collection. Its groups are the path of the collection's tables, and that path's last part.
var collectionTable = regexp.MustCompile(`^((?:.*\.)?(embedding_bags|embeddings))\.[^.]+\.weight$`)

// checkColumnOrder refuses a tower that was saved beside a collection of several tables, even if those are not being imported.
func (m Import) checkColumnOrder(tensors []*tensor, towers []*block) error {
	if m.AnyColumnOrder || len(towers) == 0 {
		return nil
	}
	firstOf := map[string]string{}
	for _, t := range tensors {
		match := collectionTable.FindStringSubmatch(t.Name)
		// Many plain models have a module named embeddings, so that name counts only in a distributed checkpoint.
		if match == nil || match[2] == "embeddings" && !t.source().isDistributed() {
			continue
		}
		if first := firstOf[match[1]]; first != "" && first != t.Name {
			return towers[0].errorf("was saved beside %s and %s, as in a TorchRec collection. Sharding may have moved their columns, which no file records, "+
				"and a tower that reads .values() would then score wrongly. Add --any-column-order if the model was not sharded, reads them only by key, "+
				"or is accepted by freshet.torchrec.attach. Otherwise first list the tables in rankers in the order of the trainer's output.keys()", first, t.Name)
		}
		firstOf[match[1]] = t.Name
	}
	return nil
}
