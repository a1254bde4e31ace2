package main

import (
	"errors"
	"regexp"
)

// gRPC's wrappings would push what to do about an error off the terminal's line.
var (
	callWrapping = regexp.MustCompile(`rpc error: code = \w+ desc = `)
	dialWrapping = regexp.MustCompile(`connection error: desc = "transport: (?:authentication handshake failed: |Error while dialing: )?((?:[^"\\]|\\.)*)"`)
)

// plain returns an error as a person should read it.
func plain(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(dialWrapping.ReplaceAllString(callWrapping.ReplaceAllString(err.Error(), ""), "$1"))
}
