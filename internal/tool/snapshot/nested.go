package snapshot

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/client"
)

// A state dict names a tensor by its whole path, as in model.sparse.embedding_bags.users.weight or module.tower.0.bias.
// A table that no tensor names outright takes the module of its name, if the files have just one.

// optimizerState matches what an optimizer's state dict has for each parameter, such as optimizer.state.tower.0.bias.exp_avg.
// Trainers also call it optim, opt, dense_opt or opt_dense, and may keep several in a list or a dict.
var optimizerState = regexp.MustCompile(`(^|\.)(\w*optim\w*|(\w+_)?opts?(_\w+|\d+)?)\.([^.]+\.)*(state|param_groups)\.`)

// averageWord matches what trainers call a moving average of the model.
var averageWord = wordPattern("ema|swa|avg|averaged?|shadow")

// nestedRenames returns m.Renames, and the renames that an operator would add for such modules.
func (m Import) nestedRenames(tensors []*tensor, tables map[string]client.Table) (map[string]string, error) {
	named := map[client.Table]bool{}
	// modules has the tensors of each module that has a table's name, by what comes before that name.
	modules := map[client.Table]map[string][]*tensor{}
	for _, t := range tensors {
		if m.ignores(t) || t.source().isExported() {
			continue
		}
		if table, found := tableFor(m.nameOf(t), tables); found || m.Renames[t.Name] != "" {
			named[table] = true
			continue
		}
		if table, prefix, found := m.nestedTable(t, tables); found {
			if modules[table] == nil {
				modules[table] = map[string][]*tensor{}
			}
			modules[table][prefix] = append(modules[table][prefix], t)
		}
	}
	renames := map[string]string{}
	maps.Copy(renames, m.Renames)
	for table, byPrefix := range modules {
		if len(byPrefix) > 1 && !named[table] && m.chooses(table) {
			return nil, severalModulesError(table, byPrefix)
		}
		for prefix, module := range byPrefix {
			if named[table] || len(byPrefix) > 1 {
				continue
			}
			for _, t := range module {
				renames[t.Name] = t.Name[len(prefix):]
			}
		}
	}
	return renames, nil
}

// severalModulesError asks which module is meant, as when a checkpoint has a model and its moving average.
func severalModulesError(table client.Table, byPrefix map[string][]*tensor) error {
	prefixes := slices.Sorted(maps.Keys(byPrefix))
	var examples []string
	unwanted := "PREFIX."
	for _, prefix := range prefixes {
		if averageWord.MatchString(prefix) {
			unwanted = prefix
		}
		examples = append(examples, byPrefix[prefix][0].Name)
	}
	return fmt.Errorf("the files have %d modules for table %s, with %s: "+
		"leave out those that you do not want, as with --ignore '%s*', or give them other tables with --rename",
		len(prefixes), table.Name, strings.Join(examples, " and "), unwanted)
}

// nestedTable finds the outermost module around a tensor that has a table's name.
func (m Import) nestedTable(t *tensor, tables map[string]client.Table) (_ client.Table, prefix string, found bool) {
	if optimizerState.MatchString(t.Name) {
		return client.Table{}, "", false
	}
	for part := range strings.SplitAfterSeq(t.Name, ".") {
		prefix += part
		rest := t.Name[len(prefix):]
		if table, found := tableFor(m.inRelease(rest), tables); found && strings.Contains(rest, ".") {
			return table, prefix, true
		}
	}
	return client.Table{}, "", false
}

// tableFor returns the table that a tensor of some name would go to.
func tableFor(name string, tables map[string]client.Table) (client.Table, bool) {
	table, part, known := tableOf(name, tables, false)
	if known && table.Dimension > 0 && (part == "weight" || part == "ids") {
		return table, true
	}
	return moduleOf(name, tables)
}
