// Command mutation removes one protocol guard at a time and verifies that a test
// then fails. It builds each mutant with "go test -overlay", so it changes no
// source file and the product has no switches. Run it from the module root.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

const (
	simulationPackage = "./internal/testing/simulation"
	notDetected       = "not detected"
)

var (
	selection = flag.String("run", "", "regular expression that selects guards")
	seedCount = flag.Int("seed-count", 1000, "number of simulation seeds per mutant")
	timeout   = flag.Duration("timeout", 5*time.Minute, "timeout of each test run, which ends a mutant's infinite loop")
)

// failurePatterns extract the cause of a failure from test output, most specific first.
var failurePatterns = []*regexp.Regexp{
	regexp.MustCompile(`: (seed \d+): `),
	regexp.MustCompile(`--- FAIL: (\w+)`),
	regexp.MustCompile(`panic: (test timed out)`),
}

// mutation replaces the only occurrence of original in file, which is relative to internal/.
type mutation struct{ guard, file, original, replacement string }

func main() {
	flag.Parse()
	if err := testMutants(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func testMutants() error {
	selected, err := regexp.Compile(*selection)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	fmt.Println("| Guard removed | First failure |\n|---|---|")
	var failures []error
	for _, m := range mutations {
		if !selected.MatchString(m.guard) {
			continue
		}
		if err := m.testMutant(); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", m.guard, err))
		}
	}
	return errors.Join(failures...)
}

func (m mutation) testMutant() error {
	directory, err := os.MkdirTemp("", "tagstore-mutation-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := m.writeOverlay(directory)
	if err != nil {
		return err
	}
	failure, err := findFailure(overlayPath, "./internal/"+filepath.Dir(m.file))
	if err == nil && failure == notDetected {
		failure, err = findFailure(overlayPath, simulationPackage, "-max-failures=1", fmt.Sprintf("-seed-count=%d", *seedCount))
	}
	if err != nil {
		return err
	}
	fmt.Printf("| %s | %s |\n", m.guard, failure)
	if failure == notDetected {
		return errors.New("no test fails without this guard")
	}
	return nil
}

func (m mutation) writeOverlay(directory string) (overlayPath string, err error) {
	sourcePath := filepath.Join("internal", m.file)
	source, err := os.ReadFile(sourcePath)
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		return "", fmt.Errorf("%s contains %q %d times, expected once", sourcePath, m.original, count)
	}
	mutantPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutantPath}})
	mutant := strings.Replace(string(source), m.original, m.replacement, 1)
	return overlayPath, errors.Join(err, os.WriteFile(mutantPath, []byte(mutant), 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}

// findFailure returns the first seed or test that fails, or notDetected. A
// mutant that does not build is an error.
func findFailure(overlayPath string, arguments ...string) (string, error) {
	command := exec.Command("go", append([]string{"test", "-vet=off", "-failfast", "-timeout", timeout.String(), "-overlay", overlayPath}, arguments...)...)
	// A property test would otherwise minimize the mutant's counterexample and save it under testdata.
	command.Env = append(os.Environ(), "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=1ms")
	output, err := command.CombinedOutput()
	if err == nil {
		return notDetected, nil
	}
	for _, pattern := range failurePatterns {
		if match := pattern.FindSubmatch(output); match != nil {
			return string(match[1]), nil
		}
	}
	return "", fmt.Errorf("go test %v: %w\n%s", arguments, err, output)
}
