package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/agent"
)

const agentPollInterval = 250 * time.Millisecond

// watchAgent records the agent's progress until it has delivered a valid certificate to every instance.
func (h *hostLoad) watchAgent(ctx context.Context) error {
	recordedCount := 0
	for h.waitUntil(ctx, h.getTime()+agentPollInterval) {
		status, err := fetchAgentStatus(ctx, "http://"+h.Agent.StatusListen)
		if err != nil {
			continue // The agent does not listen yet. If it never does, the record has no ready time.
		}
		validCount := countValidCertificates(&status)
		h.recorder.update(func(entry *hostEntry) { entry.Certificates += validCount - recordedCount })
		recordedCount = validCount
		if validCount == len(status.Instances) {
			h.recorder.update(func(entry *hostEntry) { entry.Ready = h.getTime().Microseconds() })
			break
		}
	}
	return nil
}

func countValidCertificates(status *agent.Status) (count int) {
	for _, instance := range status.Instances {
		if instance.NotAfter.After(time.Now()) {
			count++
		}
	}
	return count
}

// CheckAgentCertificates returns an error unless the agent has instances, and each has a valid certificate.
func CheckAgentCertificates(ctx context.Context, statusURL string) error {
	status, err := fetchAgentStatus(ctx, statusURL)
	if count := countValidCertificates(&status); err == nil && (count == 0 || count < len(status.Instances)) {
		return fmt.Errorf("the agent at %s has %d of %d certificates", statusURL, count, len(status.Instances))
	}
	return err
}

func fetchAgentStatus(ctx context.Context, statusURL string) (status agent.Status, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, statusURL+"/readyz", nil)
	if err != nil {
		return status, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

// recordAgentMemory records the agent's peak resident memory, which only Linux reports.
func (h *hostLoad) recordAgentMemory() {
	var kibibytes int64
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", h.AgentPID))
	if err == nil {
		_, value, _ := strings.Cut(string(status), "VmHWM:")
		_, err = fmt.Sscan(value, &kibibytes)
	}
	if err != nil {
		h.recorder.recordError("agent memory", err)
	}
	h.recorder.update(func(entry *hostEntry) { entry.AgentPeakKiB = kibibytes })
}
