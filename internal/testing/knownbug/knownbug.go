// Package knownbug marks a test of an open bug as expected to fail. README.md lists each such test.
package knownbug

import "strings"

// Reporter is the part of testing.TB that Expect uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Fatalf(format string, arguments ...any)
}

// Expect passes only if checkError, the result of a check of the right behaviour, contains symptom.
// It fails on any other error, and on nil, so that a fix must turn the check into an ordinary assertion.
func Expect(t Reporter, symptom string, checkError error) {
	t.Helper()
	switch {
	case symptom == "":
		t.Fatalf("symptom is empty, and would match every error")
	case checkError == nil:
		t.Fatalf("the known bug with symptom %q did not occur: if it is fixed, assert the check and remove the known issue from README.md", symptom)
	case !strings.Contains(checkError.Error(), symptom):
		t.Fatalf("expected the known symptom %q, got another failure: %v", symptom, checkError)
	default:
		t.Logf("expected failure: %v", checkError)
	}
}
