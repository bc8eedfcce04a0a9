package instances

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

var testStart = time.Unix(1_800_000_000, 0)

func TestNamespaceReservesOnlyAsManyCertificatesAsRemainFree(t *testing.T) {
	var certificates allowance
	var cancelLast func()
	requireReserved := func(namespace string, elapsed, lifetime time.Duration, expectedCount int) {
		t.Helper()
		count := 0
		for cancel := certificates.reserve(namespace, testStart.Add(elapsed), lifetime, 100); cancel != nil; count++ {
			cancelLast, cancel = cancel, certificates.reserve(namespace, testStart.Add(elapsed), lifetime, 100)
		}
		if count != expectedCount {
			t.Fatalf("namespace %s has reserved %d after %v, expected %d", namespace, count, elapsed, expectedCount)
		}
	}
	requireReserved("a", 0, time.Hour, 50)
	requireReserved("b", 0, 6*time.Hour, 25)
	cancelLast()
	requireReserved("b", 59*time.Minute, 6*time.Hour, 1)
	requireReserved("a", 59*time.Minute, time.Hour, 0)
	requireReserved("b", 62*time.Minute, 6*time.Hour, 25)
	requireReserved("a", 8*time.Hour, time.Hour, 50)
	if len(certificates.countsByMinute) != 1 {
		t.Errorf("%d minutes are stored, expected 1", len(certificates.countsByMinute))
	}
}

func TestFloodingNamespaceGainsNothingAtAFailover(t *testing.T) {
	const lifetime, capacity = 8 * time.Hour, 100
	certificates := new(allowance)
	countReserved := func(elapsed time.Duration) (count int) {
		successor := new(allowance)
		successor.importCounts(certificates.exportCounts(lifetime), testStart.Add(elapsed))
		for certificates = successor; certificates.reserve("flood", testStart.Add(elapsed), lifetime, capacity) != nil; {
			count++
		}
		return count
	}
	for _, step := range []struct {
		elapsed       time.Duration
		expectedCount int
	}{{0, 50}, {time.Minute, 0}, {time.Hour, 0}, {lifetime, 0}, {lifetime + lifetime/bucketsPerLifetime + 2*time.Minute, 50}} {
		if count := countReserved(step.elapsed); count != step.expectedCount {
			t.Errorf("after a failover at %v the namespace has reserved %d, expected %d", step.elapsed, count, step.expectedCount)
		}
	}
}

func TestCheckpointKeepsTheLargestNamespacesAndFitsAConfigMap(t *testing.T) {
	const lifetime, namespaceCount = time.Hour, maxCheckpointNamespaces + 500
	var certificates allowance
	for index := range namespaceCount {
		for minute := range int64(61) {
			certificates.addCount(fmt.Sprintf("%063d", index), testStart.Unix()/60+minute, 1000+index)
		}
	}
	counts := certificates.exportCounts(lifetime)
	if length := len(testutil.Must(json.Marshal(counts))); length > corev1.MaxSecretSize/2 || counts[fmt.Sprintf("%063d", namespaceCount-1)] == nil {
		t.Errorf("the checkpoint has %d bytes and %d namespaces, expected half a ConfigMap at most, with the largest namespace", length, len(counts))
	}
}

func TestNoTwoAccountsGetOneName(t *testing.T) {
	const domain, uid = "example.test", "0b5f7b5e-5f1c-4c3e-9d53-0e6a1f1c2d3e"
	first, second := testutil.Must(BuildName(domain, "a-b", "c", uid)), testutil.Must(BuildName(domain, "a", "b-c", uid))
	if first == second {
		t.Errorf("both accounts have the name %s", first)
	}
	longest := strings.Repeat("a", 63)
	testutil.Must(BuildName(domain, longest, longest, uid))
	for _, test := range [][3]string{{domain, "a.b", "c"}, {domain, "a.b", ""}, {domain, "a", ""}, {domain, longest + "a", "c"}, {domain, "a", "svc"}, {domain, "r1", "replica"},
		{domain, "_relay", "ams"}, {longest + "." + longest[:50], longest, longest}} {
		if name, err := BuildName(test[0], test[1], test[2], uid); err == nil {
			t.Errorf("account %q of namespace %q has the name %s", test[1], test[2], name)
		}
	}
}
