package audit

import (
	"errors"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestSinglePassSharesTheDirectoryOfARunningAuditor(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	newConfig := func(directory string, mayShare bool) Config {
		client := testutil.Must(logclient.New(f.GenesisHash(), []string{f.url}, time.Minute))
		t.Cleanup(client.Close)
		return Config{Client: client, Directory: directory, MayShareDirectory: mayShare, SkipMembers: true, OnEvent: func(Event) {}}
	}
	directory := t.TempDir()
	running := testutil.Must(Open(newConfig(directory, false)))
	defer running.Close()
	f.issue("shop", 1)
	testutil.Must(running.RunPass(t.Context()))
	f.issue("shop", 1)

	watching := newConfig(directory, true)
	watching.WatchedServices = []string{"shop"}
	for _, refused := range []Config{newConfig(directory, false), watching} {
		if _, err := Open(refused); !errors.Is(err, disk.ErrLocked) {
			t.Errorf("Open returned %v, expected %v", err, disk.ErrLocked)
		}
	}

	shared := testutil.Must(Open(newConfig(directory, true)))
	testutil.RequireNoError(t, shared.auditLatest(t.Context(), new(Summary)))
	if err := shared.waitForSharedIndex(t.Context(), 0); !errors.Is(err, ErrIncomplete) {
		t.Errorf("the wait for an index that does not grow returned %v, expected %v", err, ErrIncomplete)
	}
	passErrs := make(chan error, 1)
	go func() {
		_, err := running.RunPass(t.Context())
		passErrs <- err
	}()
	summary := testutil.Must(shared.RunPass(t.Context()))
	if indexes := searchIndexes(t, directory, Query{Service: "shop"}); len(indexes) != 2 || summary.Size <= indexes[0] {
		t.Errorf("search finds %v after a shared pass to size %d, expected both certificates", indexes, summary.Size)
	}
	testutil.RequireNoError(t, errors.Join(<-passErrs, shared.Close()))
}
