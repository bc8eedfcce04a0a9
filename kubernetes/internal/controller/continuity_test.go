package controller

import (
	"context"
	"crypto/tls"
	"errors"
	"testing"
	"time"
)

func TestStoresAreInvalidatedAtEachAnswerThatMayFollowARestore(t *testing.T) {
	socket, otherSocket, errRefused := new(tls.Conn), new(tls.Conn), errors.New("connection refused")
	var result probeResult
	var cause error
	probe := detectDiscontinuities(func(context.Context) probeResult { return result }, func(err error) { cause = err })
	for index, step := range []struct {
		result        probeResult
		pause         time.Duration
		isInvalidated bool
	}{
		{result: probeResult{socket: socket}},
		{result: probeResult{socket: socket, leaseVersion: "99"}},
		{result: probeResult{socket: socket, leaseVersion: "100"}},
		{result: probeResult{socket: socket, leaseVersion: "100"}},
		{result: probeResult{socket: socket, leaseVersion: "98"}, isInvalidated: true},
		{result: probeResult{socket: socket, leaseVersion: "99"}},
		{result: probeResult{err: errRefused}},
		{result: probeResult{err: errRefused}},
		{result: probeResult{socket: socket, leaseVersion: "200"}, isInvalidated: true},
		{result: probeResult{socket: socket, leaseVersion: "300"}, pause: maxProbeGap, isInvalidated: true},
		{result: probeResult{socket: otherSocket, leaseVersion: "400"}, isInvalidated: true},
		{result: probeResult{socket: otherSocket}, isInvalidated: true},
		{result: probeResult{socket: otherSocket}},
	} {
		step.result.endedAt = result.endedAt.Add(probeInterval + step.pause)
		result, cause = step.result, nil
		if err := probe(t.Context()); !errors.Is(err, result.err) || (cause != nil) != step.isInvalidated {
			t.Errorf("step %d gives the error %v and the cause %v, expected isInvalidated %t", index, err, cause, step.isInvalidated)
		}
	}
}
