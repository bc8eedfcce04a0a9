package runner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/agent/claimapi"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/base/backoff"
)

const (
	// claimRetryInterval is well within the time for which a restarted agent keeps an endpoint that nobody has claimed.
	claimRetryInterval = 500 * time.Millisecond
	// maxRefusalDelay bounds the backoff after a refusal, each of which may log two entries.
	maxRefusalDelay    = 30 * time.Second
	writeRetryInterval = time.Second
)

// A holder keeps the claim and the files of one command. A failure of one does not affect the other.
type holder struct {
	Config
	client     *claimapi.Client
	writeFiles func(map[string][]byte) error
	// firstResult gets the result of the first write, or the error that prevents it.
	firstResult chan error
	// filesChanged has a value while files has not been passed to writeFiles.
	filesChanged chan struct{}

	mutex sync.Mutex
	files map[string][]byte
	// claimErr is why the last attempt to claim has ended.
	claimErr error
}

func newHolder(settings Config, writeFiles func(map[string][]byte) error) *holder {
	return &holder{
		Config: settings, client: claimapi.NewClient(settings.AgentSocket), writeFiles: writeFiles,
		firstResult: make(chan error, 1), filesChanged: make(chan struct{}, 1), files: map[string][]byte{},
	}
}

func (h *holder) getClaimError() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.claimErr
}

// holdClaim claims the instance again after each loss, until ctx is done. Before the first files, it also ends
// with a refusal, or if its first attempt finds no agent.
func (h *holder) holdClaim(ctx context.Context) {
	var hasFiles bool
	var warning string
	var refusalCount int
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	// stopFollowingTrust is nil before the first files, and while a claim delivers them.
	var stopFollowingTrust func()
	for isFirstAttempt := true; ; isFirstAttempt = false {
		request := h.Request
		request.LastsUntilExit = true
		request.IsRepeated = hasFiles && refusalCount == 0
		err := h.client.Claim(ctx, &request, func(changed map[string]string) {
			if stopFollowingTrust != nil {
				stopFollowingTrust()
				stopFollowingTrust = nil
			}
			h.storeFiles(changed)
			if warning != "" {
				fmt.Fprintln(h.Warnings, "septet: the agent renews the certificate again")
			}
			hasFiles, warning, refusalCount = true, "", 0
		})
		if ctx.Err() != nil {
			return
		}
		status, hasStatus := errors.AsType[*claimapi.StatusError](err)
		isRefusal := hasStatus && status.Status < http.StatusInternalServerError
		if !hasFiles && (isRefusal || isFirstAttempt && isDialError(err)) {
			h.firstResult <- err
			return
		}
		if hasFiles && stopFollowingTrust == nil {
			stopFollowingTrust = h.startFollowingTrust(ctx)
		}
		h.mutex.Lock()
		h.claimErr = err
		h.mutex.Unlock()
		if hasFiles && (warning == "" || hasStatus && warning != err.Error()) {
			warning = err.Error()
			fmt.Fprintf(h.Warnings, "septet: the certificate and the name are not being renewed; retrying: %s\n", warning)
		}
		delay := claimRetryInterval
		if isRefusal {
			refusalCount++
			delay = backoff.Compute(random, claimRetryInterval, maxRefusalDelay, refusalCount)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

func isDialError(err error) bool {
	socketErr, isSocketError := errors.AsType[*net.OpError](err)
	return isSocketError && socketErr.Op == "dial"
}

func (h *holder) storeFiles(changed map[string]string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previousLists := h.files[credentials.RevocationListFile]
	for name, content := range changed {
		h.files[name] = []byte(content)
	}
	h.files[credentials.RevocationListFile] = keepMissingLists(previousLists, h.files[credentials.RevocationListFile], h.files[credentials.BundleFile])
	select {
	case h.filesChanged <- struct{}{}:
	default:
	}
}

// maintainFiles writes the latest files after each change, and again after a failure, until ctx is done or the first write fails.
func (h *holder) maintainFiles(ctx context.Context) {
	// retry is nil unless the last write has failed.
	var retry <-chan time.Time
	for isFirstWrite := true; ; isFirstWrite = false {
		select {
		case <-ctx.Done():
			return
		case <-h.filesChanged:
		case <-retry:
		}
		h.mutex.Lock()
		files := maps.Clone(h.files)
		h.mutex.Unlock()
		err := h.writeFiles(files)
		switch {
		case isFirstWrite:
			h.firstResult <- err
			if err != nil {
				return
			}
		case err != nil && retry == nil:
			fmt.Fprintf(h.Warnings, "septet: cannot write the new files; retrying: %v\n", err)
		case err == nil && retry != nil:
			fmt.Fprintln(h.Warnings, "septet: the files are current again")
		}
		retry = nil
		if err != nil {
			retry = time.After(writeRetryInterval)
		}
	}
}
