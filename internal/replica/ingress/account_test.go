package ingress

import (
	"testing"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
)

func TestRotationsGiveAHostNoFurtherAccount(t *testing.T) {
	log := envtest.NewReplica(t).Source
	log.Execute(log.SignEnroll("first"), log.SignEnroll("other"))
	log.Execute(log.Sign("first", &schema.RotateHostKey{NewKey: getKey("second")}, "second"))
	log.Execute(log.Sign("second", &schema.RotateHostKey{NewKey: getKey("third")}, "third"))
	for label, expected := range map[string]admission.Account{
		"first": "host first", "second": "host first", "third": "host first", "other": "host other", "unknown": unenrolledAccount,
	} {
		if account := GetOwnerAccount(log.Machine.View(), getKey(label)); account != expected {
			t.Errorf("the key %s has the account %q, expected %q", label, account, expected)
		}
	}
}
