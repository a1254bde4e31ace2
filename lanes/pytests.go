package main

import (
	"cmp"
	"encoding/xml"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// pytests is a source with a job for each file of tests in and below a folder.
// A file's tests share a cluster, so they stay together and in order.
type pytests string

func (p pytests) jobs(folder string) ([]*job, error) {
	// PyTorch would otherwise start a thread for each core, in each job.
	env := []string{"OMP_NUM_THREADS=1"}

	var jobs []*job
	err := filepath.WalkDir(string(p), func(file string, _ fs.DirEntry, err error) error {
		isTest, _ := filepath.Match("test_*.py", filepath.Base(file))
		if err != nil || !isTest {
			return err
		}
		reportPath := filepath.Join(folder, file+".xml")
		jobs = append(jobs, &job{
			name:    file,
			command: []string{".venv/bin/pytest", "--verbose", "--junit-xml", reportPath, "-o", "junit_logging=all", file},
			env:     env,
			parse: func([]byte) ([]result, error) {
				report, err := os.ReadFile(reportPath)
				if err != nil {
					return nil, err
				}
				return parseJUnit(file+"::", report)
			},
		})
		return nil
	})
	return jobs, err
}

// parseJUnit returns the results in pytest's report, with a prefix before each name.
func parseJUnit(prefix string, report []byte) ([]result, error) {
	type detail struct {
		Type string `xml:"type,attr"`
		Text string `xml:",chardata"`
	}
	var parsed struct {
		Cases []struct {
			Name    string  `xml:"name,attr"`
			Seconds float64 `xml:"time,attr"`
			Failure *detail `xml:"failure"`
			Error   *detail `xml:"error"`
			Skipped *detail `xml:"skipped"`
			Stdout  string  `xml:"system-out"`
			Stderr  string  `xml:"system-err"`
		} `xml:"testsuite>testcase"`
	}
	if err := xml.Unmarshal(report, &parsed); err != nil {
		return nil, err
	}
	var results []result
	for _, c := range parsed.Cases {
		ended := result{Test: prefix + c.Name, Outcome: passed, Seconds: c.Seconds}
		failure := cmp.Or(c.Failure, c.Error)
		switch {
		case failure != nil:
			ended.Outcome = failed
			ended.Output = strings.Join([]string{failure.Text, c.Stdout, c.Stderr}, "\n")
		// The report lists an expected failure as skipped. But it ran, and so it passes, as with knownbug.StillFails.
		case c.Skipped != nil && c.Skipped.Type != "pytest.xfail":
			ended.Outcome = skipped
			ended.Output = c.Skipped.Text
		}
		results = append(results, ended)
	}
	return results, nil
}
