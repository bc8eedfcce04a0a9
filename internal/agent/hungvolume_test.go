package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// The log message about a failed write blocks that delivery, as a hung volume would.
func TestHungVolumeDelaysNoOtherInstanceAndIsReported(t *testing.T) {
	t.Parallel()
	cluster, volume, healthy := mockcluster.Start(t, time.Hour), filepath.Join(t.TempDir(), "volume"), makeFileService("healthy", t.TempDir())
	host := &config.Host{Services: []config.Service{healthy}}
	for index := range maxConcurrentDeliveries {
		host.Services = append(host.Services, makeFileService("w"+strconv.Itoa(index), filepath.Join(volume, strconv.Itoa(index))))
	}
	blocked, unblockWrites := context.WithCancel(t.Context())
	defer unblockWrites()
	var blockedCount atomic.Int64
	a := newAgent(host, newTestClient(t, cluster, client.GenerateSigningKey()), slog.New(messageHandler(func(message string) {
		if message == "cannot deliver the files" {
			blockedCount.Add(1)
			<-blocked.Done()
		}
	})))
	a.findDeviceID = func(path string) deviceID {
		if strings.HasPrefix(path, volume) {
			return 1
		}
		return 2
	}
	reloadServices, getStatus := addConfigSource(a), runWithStatusListener(t, a)
	waitUntil(t, "the agent is ready", func() bool { return getStatus().Ready })
	for _, service := range host.Services {
		waitForFiles(t, a.client, service.Files.Directory, 0)
	}
	testutil.RequireNoError(t, os.Rename(volume, volume+".old"))
	testutil.RequireNoError(t, os.WriteFile(volume, nil, 0o644))
	cluster.Revoke(1000)
	waitUntil(t, "all writes to the volume hang", func() bool { return blockedCount.Load() == maxConcurrentDeliveries })
	cluster.Revoke(1000, 1001)
	waitForFiles(t, a.client, healthy.Files.Directory, 2)

	isPending := func(index int) bool {
		problems := a.instances.listInstances()[index].getStatus(time.Now().Add(maxWriteDelay + time.Second)).Problems
		return slices.ContainsFunc(problems, func(problem string) bool { return strings.Contains(problem, "pending since") })
	}
	waitUntil(t, "only the hung write is reported", func() bool { return !isPending(0) && isPending(1) })

	moved := makeFileService("healthy", t.TempDir())
	reloadServices(moved)
	waitUntil(t, "the reload has ended", func() bool { return len(getStatus().Instances) == 1 })
	waitForFiles(t, a.client, moved.Files.Directory, 2)
}
