package main

import (
	"context"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/client"
)

func TestAnErrorKeepsItsCauseAndLosesItsWrappings(t *testing.T) {
	_, err := client.Status(context.Background(), []string{"127.0.0.1:1", "127.0.0.1:2"})
	text := plain(err).Error()
	if strings.Count(text, "connection refused") != 2 || strings.Contains(text, "desc =") {
		t.Errorf("%v\nbecame\n%s", err, text)
	}
}
