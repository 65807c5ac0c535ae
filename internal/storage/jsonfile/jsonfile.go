// Package jsonfile stores small JSON documents atomically and durably.
package jsonfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Read decodes the file at path into value. A missing file is not an error.
func Read(path string, value any) (exists bool, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return true, fmt.Errorf("parse %s: %w", path, err)
	}
	return true, nil
}

// Write replaces the file at path. After a crash it holds the old or the new value.
func Write(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durablefs.ReplaceFile(path, append(content, '\n'), 0o600)
}
