package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// This is an expected failure: it passes only while the bug shows. The call should commit, since six replicas are
// current. See journal/bugs/client/requests-wrong-clock-stale-head.md.
func TestKnownBugStaleReplicaFailsANewClientWhoseClockIsBehind(t *testing.T) {
	const validity = time.Hour // the head matches the wall clock for the whole test
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.Time = schema.TimestampOf(time.Now()) })
	cluster.SetFault(newStaleHeadFault(cluster), 1)
	cluster.EditLog(func(log *verifytest.Log) {
		commitSeals(log)
		log.Time, log.Age = schema.TimestampOf(time.Now().Add(2*validity)), log.Age+2*validity
	})
	c := newClient(t, cluster, func(config *client.Config) { config.Validity, config.Replicas = validity, cluster.Addresses[:1] })
	_, err := c.Register(ctx, webInstance, "192.0.2.1:80")
	if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); !isUnknown {
		t.Errorf("the error is %v and no unknown outcome, so the bug is fixed: invert this test, and remove the known issue", err)
	}
}
