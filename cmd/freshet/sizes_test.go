package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFlagsSizeWithACommaIsRefused(t *testing.T) {
	_, size := (&planCommand{Size: "1,5TB"}).model()
	_, memory := (&planCommand{Memory: "1,5TB", Cores: 1, Regions: 1, Links: 1}).sites()
	_, fileSize := (&snapshotFlags{FileSize: "1,5GB"}).fileBytes()
	for flag, err := range map[string]error{"--size": size, "--memory": memory, "--file-size": fileSize} {
		if text := fmt.Sprint(err); !strings.HasPrefix(text, flag) || !strings.Contains(text, "comma") {
			t.Errorf("%s: %v", flag, err)
		}
	}
}
