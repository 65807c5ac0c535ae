package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"

	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// tagstoreBinary is the path of the tagstore executable.
type tagstoreBinary string

// runWorkload runs "tagstore bench" on its temporary cluster of three nodes.
func (b tagstoreBinary) runWorkload(ctx context.Context, parameters workload.Parameters) (figures result, err error) {
	arguments := []string{"bench", string(parameters.Workload), "--json", fmt.Sprint("--duration=", parameters.Duration)}
	if parameters.Workload == workload.OnSale {
		arguments = append(arguments, fmt.Sprint("--rate=", parameters.Rate), "--style="+string(parameters.Style))
	} else {
		arguments = append(arguments, fmt.Sprint("--concurrency=", parameters.Concurrency), fmt.Sprint("--processes=", parameters.ProcessCount))
	}
	var diagnostics bytes.Buffer
	command := exec.CommandContext(ctx, string(b), arguments...)
	command.Stderr = &diagnostics
	// An interrupt lets the command stop its cluster and delete the data.
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.Output()
	if err != nil {
		return figures, fmt.Errorf("%v: %w\n%s", command, err, &diagnostics)
	}
	err = json.Unmarshal(output, &figures)
	return figures, err
}
