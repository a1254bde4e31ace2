package ledger

import (
	"os"
	"regexp"
	"slices"
	"testing"
)

// kindsIn returns those that a function's source names.
func kindsIn(t *testing.T, file, function string) []string {
	source, err := os.ReadFile(file)
	body := regexp.MustCompile(`(?s)\) ` + function + `\(.*?\n}\n`).Find(source)
	kinds := regexp.MustCompile(`Kind[A-Z]\w+`).FindAllString(string(body), -1)
	if len(kinds) == 0 {
		t.Fatalf("%s of %s names no kind of entry: %v", function, file, err)
	}
	return kinds
}

func TestAGuessKnowsEveryKindOfEntry(t *testing.T) {
	// A merged entry is taken apart first. The others give no row a value, and delete none.
	harmless := []string{
		"KindMerged", "KindRetryQuery", "KindExpiryClock", "KindGrids", "KindRollback", "KindTerm", "KindOverride", "KindWitness", "KindRegister",
		"KindKey", "KindSalvage", "KindReopen", "KindRetiredSources", "KindRetiredForgotten", "KindNotes", "KindBeginDigest", "KindStepDigest",
		"KindOldKey", "KindResume", "KindForeignSalvage", "KindComparison", "KindImport", "KindTrainers", "KindLapse",
	}
	known := slices.Concat(kindsIn(t, "orphan.go", "take"), harmless)
	for _, kind := range kindsIn(t, "ledger.go", "Apply") {
		if !slices.Contains(known, kind) {
			t.Errorf("a guess passes over %s: teach guesser.take, or list it as harmless", kind)
		}
	}
}
