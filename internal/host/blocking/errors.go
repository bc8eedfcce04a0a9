package blocking

import (
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

// The errors of the host's components that package client documents.
var (
	ErrNoQuorum  = peers.ErrNoQuorum
	ErrClosed    = env.ErrClosed
	ErrInvalid   = schema.ErrInvalid
	ErrNoHostKey = submit.ErrNoHostKey
)
