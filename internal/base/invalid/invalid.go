// Package invalid creates the errors that the public packages export as ErrInvalid.
//
// Invariant: marking an error changes neither its text nor what else it matches.
package invalid

import (
	"errors"
	"fmt"
)

// Err matches, with errors.Is, every error of this package.
var Err = errors.New("invalid input")

type markedError struct{ error }

func (e markedError) Is(target error) bool { return target == Err }
func (e markedError) Unwrap() error        { return e.error }

// MarkError returns err as an error that matches Err, or nil if err is nil.
func MarkError(err error) error {
	if err == nil {
		return nil
	}
	return markedError{err}
}

// Errorf is fmt.Errorf for an error that matches Err.
func Errorf(format string, arguments ...any) error {
	return markedError{fmt.Errorf(format, arguments...)}
}
