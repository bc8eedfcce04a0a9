// Package testutil holds the helpers that the tests and benchmarks of every layer share.
//
// Invariant: it imports only the standard library, so that any package's tests can import it.
package testutil

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

// requireProgramsVariable is set by .ci/run, where every test must run.
const requireProgramsVariable = "SEPTET_TEST_REQUIRE_PROGRAMS"

// SkipForMissingRequirement skips the test, or fails it where every test must run.
func SkipForMissingRequirement(t testing.TB, reason string) {
	t.Helper()
	if os.Getenv(requireProgramsVariable) != "" {
		t.Fatalf("%s, and $%s is set", reason, requireProgramsVariable)
	}
	t.Skip(reason) //nolint:forbidigo // .ci/run sets the variable.
}

// SkipIfShort skips the test under -short.
func SkipIfShort(t testing.TB, reason string) {
	t.Helper()
	if testing.Short() {
		t.Skip(reason) //nolint:forbidigo // .ci/run also runs every package without -short.
	}
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireErrorIs ends the test unless err matches expected.
func RequireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// ExpectErrorText fails the test unless the message of err contains expectedText.
func ExpectErrorText(t testing.TB, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected one with %q", err, expectedText)
	}
}

// Must returns value, and panics if err is not nil.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// ReadCPUTime returns the user and system time of all threads, the garbage collector's included.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
