// Package test holds the end-to-end tests. Each runs real processes with real sockets and disks,
// and each file is named after what a user or an operator does.
package test

import (
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

// The exit codes of septet.
const (
	exitFailure = iota + 1
	exitInvalidInput
	exitRejected
	exitUnavailable
	exitNotFound
)

func TestMain(m *testing.M) { harness.Main(m) }
