package snapshot

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// A matrix may not be a table by itself. A hash table keeps its keys in another tensor, a quantised table its scales,
// and an adapter its changes. Imported without such a companion, the matrix would give wrong rows, or right rows under wrong ids.
//
// No file says which tensors belong together. So a tensor that would be left out, and whose name or shape
// suggests that it is a companion, stops the import. The operator settles it with --rename or --ignore.

var (
	// slotMap matches the tensors by which TorchRec maps ids to a table's slots, under managed collisions or pruning. It captures the table.
	slotMap = regexp.MustCompile(`_managed_collision_modules\.([^.]+)\.(?:_mch_sorted_raw_ids|_hash_zch_identities)$|([^.]+)_itp_address_lookup$`)
	// wrappedWeight matches a weight from which PEFT, a parametrization or pruning computes the one in use.
	wrappedWeight = regexp.MustCompile(`\.(base_layer\.weight|original_module\.weight|parametrizations\.weight\.original\d*|weight_orig|weight_v)$`)
	// weightSuffix is the end of a matrix's name, which its companions replace: items.weight and items.keys, or items-values and items-keys.
	weightSuffix = regexp.MustCompile(`[-_./](weights?|values?|vectors|embeddings?)$`)
	// idSuffix is the end of the name of a tensor of ids.
	idSuffix = regexp.MustCompile(`[-_./](ids?|keys?)$`)

	idWord    = wordPattern("ids?|keys?|vocab|vocabulary|remap|remapping|mapping|identities")
	scaleWord = wordPattern("q?scales?|qbias|zero_points?|absmax")
	// statisticWord matches an optimizer's state, and a hash table's counters. No lookup depends on those.
	statisticWord = wordPattern(`exp_avg|momentum\d?|step|freqs?|counts?|versions|timestamps?`)
)

func wordPattern(words string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(^|[^a-z])(` + words + `)($|[^a-z])`)
}

// stemOf returns what a matrix's name shares with those of its companions.
func stemOf(matrix *tensor) string { return weightSuffix.ReplaceAllString(matrix.Name, "") }

// afterStem returns the rest of a name such as items.quant.scale or items-keys, with its separator.
// That of another module, such as items_bias.weight, does not count.
func afterStem(name, stem string) (rest string, found bool) {
	rest, found = strings.CutPrefix(name, stem)
	if !found || rest == "" {
		return "", false
	}
	return rest, rest[0] == '.' || strings.ContainsAny(rest[:1], "-_/") && !strings.Contains(rest, ".")
}

func lastPart(name string) string { return name[strings.LastIndexByte(name, '.')+1:] }

func (a *assignment) checkCompanions() error {
	loose := a.looseTensors()
	for _, b := range a.blocks {
		if b.table.Dimension == 0 || b.source.isExported() && b.ids != nil {
			continue
		}
		if err := a.checkUnwrapped(b); err != nil {
			return err
		}
		if err := a.checkNamesakes(b); err != nil {
			return err
		}
		if err := a.checkSharedIDs(b); err != nil {
			return err
		}
		if err := b.checkLoose(loose); err != nil {
			return err
		}
	}
	return nil
}

// checkUnwrapped refuses the matrices of wrappers that are known by their names.
func (a *assignment) checkUnwrapped(b *block) error {
	if wrappedWeight.MatchString(b.weights.Name) {
		return b.errorf("is not the weight in use, which an adapter, a parametrization or a mask computes from it: " +
			"save the model after merge_and_unload, remove_parametrizations or prune.remove")
	}
	suspects := a.around(b)
	if b.ids != nil && b.ids.derive == nil {
		suspects = append(suspects, b.ids) // The sorted ids are not in the order of the rows.
	}
	for _, t := range suspects {
		match := slotMap.FindStringSubmatch(t.Name)
		if match != nil && match[1]+match[2] == lastPart(stemOf(b.weights)) {
			return b.errorf("has a row for each slot, and TorchRec maps ids to slots with %s, which rankers lack: "+
				"save the ids as %s.ids and their rows as %[2]s.weight, or give the whole state of an MCHManagedCollisionModule", t.Name, b.table.Name)
		}
	}
	return nil
}

// around returns the tensors that belong to no table, and those of the tables under whose names a matrix lies in the files.
func (a *assignment) around(b *block) []*tensor {
	others := slices.Clone(a.foreign)
	for table, tensors := range a.within {
		if strings.HasPrefix(b.weights.Name+".", table+".") {
			others = append(others, tensors...)
		}
	}
	return others
}

// checkNamesakes looks at the tensors that are named after a matrix.
func (a *assignment) checkNamesakes(b *block) error {
	stem := stemOf(b.weights)
	for _, t := range a.around(b) {
		rest, found := afterStem(t.Name, stem)
		inSameModule := b.weights.Name == stem+".weight" && strings.HasPrefix(rest, ".")
		switch {
		case !found || t.tiedTo == b.weights || statisticWord.MatchString(rest):
			// It is no companion.
		case scaleWord.MatchString(rest):
			return b.refuseWithout(t)
		case holdsIDs(t) && b.ids == nil:
			if err := b.checkNotIDs(t); err != nil {
				return err
			}
		case holdsIDs(t):
			// The operator has said which tensor has the ids.
		case inSameModule, idWord.MatchString(rest) && len(t.Shape) == 1:
			return b.refuseWithout(t)
		}
	}
	return nil
}

// checkSharedIDs looks for ids that go with several matrices, as item_ids does with item_embeddings and item_biases.
func (a *assignment) checkSharedIDs(b *block) error {
	if b.ids != nil {
		return nil
	}
	suspects := a.around(b)
	for _, ids := range a.ids {
		suspects = append(suspects, ids...)
	}
	for _, t := range suspects {
		if !holdsIDs(t) || !b.hasARowForEach(t) {
			continue
		}
		if _, found := afterStem(b.weights.Name, idSuffix.ReplaceAllString(t.Name, "")); !found {
			continue
		}
		if err := b.checkNotIDs(t); err != nil {
			return fmt.Errorf("%w. If another table needs them too, import this one by itself, with --table %s", err, b.table.Name)
		}
	}
	return nil
}

// looseTensors returns the foreign tensors that are not named after any matrix, and so might go with any.
func (a *assignment) looseTensors() []*tensor {
	stems := map[string]bool{}
	for _, b := range a.blocks {
		stems[stemOf(b.weights)] = true
	}
	for _, t := range a.foreign {
		if len(t.Shape) == 2 && !holdsIDs(t) {
			stems[stemOf(t)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(a.foreign), func(t *tensor) bool {
		for end := range len(t.Name) {
			if _, found := afterStem(t.Name, t.Name[:end]); found && stems[t.Name[:end]] {
				return true
			}
		}
		return strings.Contains(t.Name, "_managed_collision_modules.") // These name their table.
	})
}

// checkLoose looks for ids and scales under any name, by their shape or by a word in it.
func (b *block) checkLoose(loose []*tensor) error {
	for _, t := range loose {
		onePerRow := b.hasARowForEach(t)
		word := lastPart(t.Name)
		if onePerRow && scaleWord.MatchString(word) {
			return b.refuseWithout(t)
		}
		if b.ids != nil || statisticWord.MatchString(word) {
			continue
		}
		if !holdsIDs(t) {
			if onePerRow && idWord.MatchString(word) { // NumPy and pandas readily turn ids into floats.
				return b.refuseWithout(t)
			}
			continue
		}
		isSuspect, err := b.mayBeNumberedBy(t)
		if err == nil && isSuspect {
			err = b.checkNotIDs(t)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayBeNumberedBy reports whether some integers may be a list of the rows' ids, or a map from ids to rows.
func (b *block) mayBeNumberedBy(t *tensor) (bool, error) {
	count := safetensors.Volume(t.Shape)
	if b.hasARowForEach(t) || count > 1 && idWord.MatchString(lastPart(t.Name)) {
		return true, nil
	}
	if len(b.weights.Shape) == 0 {
		return false, nil
	}
	rows := b.weights.Shape[0]
	// Rows for padding or for unknown ids have no id. A list may also pair each id with its row.
	isForMostRows := func(length int64) bool { return rows/2 < length && length <= rows }
	if isForMostRows(count) || isForMostRows(t.Shape[0]) && count == 2*t.Shape[0] {
		return true, nil
	}
	if count < rows {
		return areDistinct(t) // A table that has room to grow has ids only for its first rows.
	}
	// A map has a row's number for each id in use, and as a rule 0, -1 or the number of rows for the others.
	var greatest int64
	areRows, err := allIntegers(t, func(number int64) bool {
		greatest = max(greatest, number)
		return number <= rows
	})
	return areRows && greatest > 1, err
}

// areDistinct reports whether a tensor has several integers, and none of them twice.
func areDistinct(t *tensor) (bool, error) {
	seen := map[int64]bool{}
	distinct, err := allIntegers(t, func(number int64) bool {
		isNew := !seen[number]
		seen[number] = true
		return isNew
	})
	return distinct && len(seen) > 1, err
}

// hasARowForEach reports whether the weights have as many rows as t has elements.
func (b *block) hasARowForEach(t *tensor) bool {
	return len(t.Shape) > 0 && len(b.weights.Shape) > 0 && safetensors.Volume(t.Shape) == b.weights.Shape[0]
}

func holdsIDs(t *tensor) bool {
	return len(t.Shape) > 0 && slices.Contains([]string{"I64", "U64", "I32", "U32", "I16", "U16"}, t.Type)
}

// checkNotIDs passes integers only if they count up from 0, as a transformer's position_ids do. As ids those would change nothing.
func (b *block) checkNotIDs(t *tensor) error {
	counts, err := countsFromZero(t)
	if err != nil || counts {
		return err
	}
	remedy := fmt.Sprintf("if those are the rows' ids, add --rename %s=%s.ids", t.Name, b.table.Name)
	if !b.hasARowForEach(t) {
		remedy = fmt.Sprintf("if that maps ids to rows, save each row's id in %s.ids", b.table.Name)
	}
	return fmt.Errorf("%s: without %s the rows of %s would be numbered from 0: %s, and otherwise add --ignore %[2]s", b.source.path, t.Name, b.weights.Name, remedy)
}

func countsFromZero(t *tensor) (bool, error) {
	last := int64(-1)
	return allIntegers(t, func(number int64) bool {
		last++
		return number == last
	})
}

// allIntegers reports whether each of a tensor's elements passes a test. It goes in order, and stops at the first that fails.
func allIntegers(t *tensor, passes func(int64) bool) (bool, error) {
	for first := int64(0); first < t.Shape[0] && t.Bytes > 0; first += chunkRows {
		packed, err := t.readRows(first, min(chunkRows, t.Shape[0]-first))
		if err != nil {
			return false, t.errorf("cannot be read: %w", err)
		}
		for _, number := range widen(t.Type, packed) {
			if !passes(int64(number)) {
				return false, nil
			}
		}
	}
	return true, nil
}

func (b *block) refuseWithout(companion *tensor) error {
	return b.errorf("comes with %s, which no row can carry. If lookups depend on that, as on scales or an adapter, "+
		"save the weights that it gives, as F32, F16 or BF16, and any ids as I64. Otherwise add --ignore %[1]s", companion.Name)
}

// checkNoAdapter refuses the file in which PEFT saves an adapter. It has only changes to a model, and the model's own files lack them.
func checkNoAdapter(sources []*source) error {
	for _, s := range sources {
		if filepath.Base(s.path) == "adapter_model"+suffix && len(s.header.Tensors) > 0 {
			return fmt.Errorf("%s: %s and its other tensors are an adapter, which changes another model's weights: "+
				"save the model after merge_and_unload, or name only the base model's files", s.path, s.header.Tensors[0].Name)
		}
	}
	return nil
}
