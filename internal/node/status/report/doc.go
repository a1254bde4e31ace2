// Package report is what nodes tell each other for package status, generated from report.proto.
package report
