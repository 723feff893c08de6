package main

import (
	"bufio"
	"errors"
	"os"
	"path/filepath"
	"regexp"

	"tieline/tests/faults/record"
)

// survivedPanic matches what a replica logs when a panic has cost it a run, an instruction, a page's answer or its term.
// No client need notice that. It leaves out the panics with which the database meets a damaged disk, since the replica then starts again.
var survivedPanic = regexp.MustCompile(`a run panicked|caused a panic|answering a page failed|"msg":"leading failed".*"cause":"panic: `)

// history reads the record of every machine, and adds the panics in the logs of this one's nodes.
func (f folder) history() (*record.Record, error) {
	elsewhere, _ := filepath.Glob(f.faultsAt("*"))
	history, err := record.Read(append(elsewhere, f.record())...)
	if err != nil {
		return nil, err
	}
	logs, _ := filepath.Glob(filepath.Join(f.cluster(), "nodes", "*", "node.log"))
	for _, log := range logs {
		if line, err := firstPanic(log); err != nil {
			return nil, err
		} else if line != "" {
			history.Panics = append(history.Panics, log+": "+line)
		}
	}
	return history, nil
}

func firstPanic(path string) (string, error) {
	log, err := os.Open(path)
	if err != nil {
		return "", err
	}
	lines := bufio.NewScanner(log)
	lines.Buffer(nil, 1<<30)
	for lines.Scan() {
		if survivedPanic.Match(lines.Bytes()) {
			return lines.Text(), log.Close()
		}
	}
	return "", errors.Join(lines.Err(), log.Close())
}
