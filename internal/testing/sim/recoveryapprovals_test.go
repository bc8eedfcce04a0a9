package sim

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// setLargestAdmins replaces the admins of signers by schema.MaxAdmins others, all of whom must sign, and returns their keys.
func setLargestAdmins(t *testing.T, workload *Workload, firstSeed byte, signers []ed25519.PrivateKey) (keys []ed25519.PrivateKey) {
	t.Helper()
	admins := schema.Admins{Threshold: schema.MaxAdmins}
	for index := range byte(schema.MaxAdmins) {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{firstSeed + index}, ed25519.SeedSize))
		keys, admins.Keys = append(keys, key), append(admins.Keys, schema.PublicKeyOf(key))
	}
	require(t, workload.Commit(&schema.SetAdmins{Admins: admins}, signers...))
	return keys
}

func TestRecoveryTakesTheApprovalsOfTheLargestFormerAndCurrentAdmins(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, survivors := cluster.Replicas[:3], cluster.Replicas[5:]
	formerKeys := setLargestAdmins(t, workload, 100, cluster.AdminKeys)
	require(t, cluster.RunFor(2*time.Second))
	kept := slices.Clone(cluster.Entries())
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	crashAll(survivors...)
	cluster.AdminKeys = slices.Concat(formerKeys, setLargestAdmins(t, workload, 200, formerKeys))
	recoverWithLoss(t, workload.Client, kept, lost, survivors)
	waitForMargin(t, cluster, 0)
}

func TestRecoveryWithMoreDuplicateApprovalsThanARecordHoldsIsRefused(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, survivors := cluster.Replicas[:3], cluster.Replicas[3:]
	restartAsLearners(t, cluster, lost)
	call := buildRecoveryCall(lost, survivors, 0)
	signRecoveryCall(cluster, call)
	call.Approvals = slices.Repeat(call.Approvals, schema.MaxAdmins)[:schema.MaxAdmins+1]
	if err, expected := sendRecoveryCall(t, workload.Client, lost, call), "33 approvals, expected at most 32"; !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}
