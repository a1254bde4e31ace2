package group

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// outlineOf reads a log of two characters for each entry: its term, and its data or else a dot.
func outlineOf(log string) outline {
	o := outlineAt(founding)
	for i := 0; i < len(log); i += 3 {
		data := []byte(log[i+1 : i+2])
		if data[0] == '.' {
			data = nil
		}
		o.add(position{Term: uint64(log[i] - '0'), Index: o.Last + 1}, raftpb.EntryNormal, len(data), func() []byte { return data })
	}
	return o
}

func TestALogIsJudgedByTheIDsOfItsTerms(t *testing.T) {
	for name, c := range map[string]struct {
		ours, theirs string
		committed    uint64 // entries of theirs
		holds, clash bool
	}{
		"a prefix":                             {"2. 2a 2x 3. 3b", "2. 2a 2x", 3, true, false},
		"a prefix that stops before an id":     {"2. 2a 3. 3b", "2. 2a 3.", 3, true, false},
		"a tail that was never committed":      {"2. 2a 3. 3b", "2. 2a 2x 2y", 2, true, false},
		"the same tail, committed":             {"2. 2a 3. 3b", "2. 2a 2x 2y", 3, false, false},
		"a longer log":                         {"2. 2a", "2. 2a 2x", 3, false, false},
		"another term of the same number":      {"2. 2a 3. 3b 3x", "2. 2a 3. 3c 3x", 5, false, true},
		"the same, not known to be committed":  {"2. 2a 3. 3b 3x", "2. 2a 3. 3c 3x", 2, true, true},
		"an empty entry after a different log": {"2. 2a 2x 4.", "2. 2a 3. 4.", 4, false, true},
		"a term that we never had":             {"2. 2a 4. 4b", "2. 2a 3. 3c", 4, false, false},
	} {
		holds, clash := outlineOf(c.ours).judge(outlineOf(c.theirs).excerpt(founding.Index + c.committed))
		if holds != c.holds || clash != c.clash {
			t.Errorf("%s: holds is %v, and clash is %v", name, holds, clash)
		}
	}
}

func TestTermsFromBeforeAnUpgradeAreJudgedByNumber(t *testing.T) {
	upgraded := outlineAt(position{Term: 3, Index: 6})
	for log, want := range map[string]bool{"2. 2a": true, "2. 2a 3. 3b": true, "2. 2a 3. 3b 3x 3y": false, "2. 2a 4. 4b": false} {
		theirs := outlineOf(log)
		if holds, clash := upgraded.judge(theirs.excerpt(theirs.Last)); holds != want || clash {
			t.Errorf("%s: holds is %v, and clash is %v", log, holds, clash)
		}
	}
}
