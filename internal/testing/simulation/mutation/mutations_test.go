package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The command takes too long for every commit, so a refactoring could otherwise outdate the list unnoticed.
func TestEveryMutationMatchesItsSourceFile(t *testing.T) {
	outputDirectory := t.TempDir()
	t.Chdir("../../../..")
	for _, m := range mutations {
		_, err := m.writeOverlay(outputDirectory)
		assert.NoError(t, err, m.guard)
	}
}
