package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestSubmitCompletesARotationOfTheHostKey(t *testing.T) {
	ctx, cluster := startCluster(t)
	c, newKey := newClient(t, cluster), client.GenerateSigningKey()
	rotationContext, cancel := context.WithCancel(ctx)
	cluster.SetFault(onSubmit(func(call mockcluster.Call) { call.Serve(func(protocol.Message) { cancel() }) }), allMembers...)
	_, err := c.RotateHostKey(rotationContext, newKey)
	unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
	if !isUnknown {
		t.Fatalf("error is %v, expected an unknown outcome", err)
	}
	cluster.SetFault(nil, allMembers...)
	_, err = c.Submit(ctx, unknown.Request)
	testutil.RequireNoError(t, err)

	receipt, err := c.Register(ctx, webInstance, "192.0.2.1:80")
	testutil.RequireNoError(t, err)
	entry, err := c.Chain().VerifyReceipt(receipt)
	testutil.RequireNoError(t, err)
	if author, expected := schema.RequestOf(entry).Author, schema.PublicKeyOf(newKey); author != expected {
		t.Errorf("the next request has the author %s, expected the new key %s", author, expected)
	}
}
