package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
)

// The exit codes are part of the interface: never renumber them.
const (
	exitFailure      = 1
	exitInvalidInput = 2
	exitRejected     = 3
	exitUnavailable  = 4
	exitNotFound     = 5
)

const exitCodeHelp = `Exit codes:
  0  success
  1  a check failed, or another error occurred
  2  an argument, flag or input file is invalid
  3  the cluster rejected the request
  4  no quorum answered in time; a request that was sent may still commit
  5  the name or object does not exist
`

// An exitError gives an error its exit code.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return e.err.Error() }
func (e *exitError) Unwrap() error { return e.err }

// An exitStatus is the exit code of another program, which has printed its own errors.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

// invalidInput marks err, which may be nil, as caused by an argument or an input file.
func invalidInput(err error) error {
	if err == nil {
		return nil
	}
	return &exitError{exitInvalidInput, err}
}

func invalidInputf(format string, arguments ...any) error {
	return invalidInput(fmt.Errorf(format, arguments...))
}

// classifyError returns the exit code for err.
func classifyError(err error) int {
	if classified, ok := errors.AsType[*exitError](err); ok {
		return classified.code
	}
	_, isUnavailable := errors.AsType[*client.UnavailableError](err)
	_, isRejected := errors.AsType[*client.RejectedError](err)
	_, isRefused := errors.AsType[*schema.Refusal](err)
	switch {
	case client.IsRejected(err, schema.NotFound):
		return exitNotFound
	case isRejected:
		return exitRejected
	case isUnavailable, errors.Is(err, client.ErrNoQuorum), errors.Is(err, client.ErrNotFresh), errors.Is(err, context.DeadlineExceeded):
		return exitUnavailable
	case isRefused:
		return exitRejected
	default:
		return exitFailure
	}
}
