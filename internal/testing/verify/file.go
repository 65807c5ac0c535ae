package verify

import (
	"compress/gzip"
	"errors"
	"fmt"
	"os"

	"github.com/wildgate/tagstore/internal/testing/history"
	"github.com/wildgate/tagstore/internal/testing/verify/workload"
)

// writeHistoryFile does nothing if path is empty.
func writeHistoryFile(path string, recorded *history.History) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // Only an invalid level fails.
	return errors.Join(recorded.Encode(compressor), compressor.Close(), file.Close())
}

// CheckFile checks the history that a run wrote to Config.HistoryPath.
func CheckFile(path string) (Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return Report{}, err
	}
	defer file.Close()
	input, err := gzip.NewReader(file)
	if err != nil {
		return Report{}, fmt.Errorf("%s: %w", path, err)
	}
	recorded, err := history.Decode(input)
	if err != nil {
		return Report{}, fmt.Errorf("%s: %w", path, err)
	}
	report := Report{Report: recorded.Check(workload.TransferRule{})}
	return report, report.Err()
}
