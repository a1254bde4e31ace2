package stage

import (
	"context"
	"regexp"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// onlyEmptied matches the warning of an origin that has heard every relay after a cold start, and names those that could tell it nothing.
var onlyEmptied = regexp.MustCompile(`backup\. Nothing can be learned from the empty or damaged folders of (.*?)( and \d+ more)?\. `)

// resumeIfAsked does what docs/recovery.md asks of an operator, who knows that the lab never rolls back two origin disks.
// It answers only for relays whose folders a fault has harmed. Any other wait must end by itself, or fail the run.
func (s *stage) resumeIfAsked(ctx context.Context, status *freshetv1.StatusResponse) {
	for _, warning := range status.GetWarnings() {
		match := onlyEmptied.FindStringSubmatch(warning.Text)
		if match == nil {
			continue
		}
		for relay := range strings.SplitSeq(match[1], ", ") {
			if _, harmed := s.harmedFolders.Load(relay); !harmed {
				return
			}
		}
		s.traffic.ExpectResume()
		if s.cluster.Resume(ctx) == nil { // otherwise the next status asks again
			s.resumes++
			s.say("the operator has resumed the origin without %s", match[1])
		}
	}
}
