package blocking

import (
	"context"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

func TestHostHeartbeatsNeedAFallbackThatMayHaveCommitted(t *testing.T) {
	senderLimit := &peers.RejectedError{Refusal: schema.Refusal{Code: schema.SenderLimit}}
	conflict := &peers.RejectedError{Refusal: schema.Refusal{Code: schema.Conflict}}
	timeout := &peers.UnavailableError{Cause: context.DeadlineExceeded}
	for name, test := range map[string]struct {
		senderError, hostError error
		expectsHostHeartbeats  bool
	}{
		"commit":                   {senderLimit, nil, true},
		"timeout after sending":    {senderLimit, &submit.OutcomeUnknownError{Cause: timeout}, true},
		"timeout before sending":   {senderLimit, timeout, false},
		"rejection":                {senderLimit, conflict, false},
		"unconfirmed rejection":    {senderLimit, &submit.OutcomeUnknownError{Cause: timeout, Rejection: conflict}, false},
		"timeout after a Conflict": {conflict, &submit.OutcomeUnknownError{Cause: timeout}, false},
	} {
		c := &Client{config: Config{SendHeartbeats: true}, endpointState: endpointState{sender: 1}}
		options := &schema.EndpointOptions{Sender: c.chooseEndpointSender(senderStateVersion)}
		_, _ = c.executeWithHostFallback(options, func(options *schema.EndpointOptions) (*submit.Result, error) {
			if options.Sender != 0 {
				return nil, test.senderError
			}
			return nil, test.hostError
		})
		if actual := slices.Contains(c.listSenders(), 0); actual != test.expectsHostHeartbeats {
			t.Errorf("%s: heartbeats count for the host: %t, expected %t", name, actual, test.expectsHostHeartbeats)
		}
	}
}
