package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/lomafreight/septet/internal/testing/history"
)

const (
	consulService = "nomad-task"
	// maxRequestDelay is what lying relays and replicas can add to a request, by docs/relays.md.
	maxRequestDelay = 10 * time.Second
)

func (a *agentHost) callConsul(ctx context.Context, method, path string, body any) ([]byte, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	if body == nil {
		encoded = nil
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+a.getConsulAddress()+"/v1/"+path, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-Consul-Token", agentConsulToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s: %s", method, path, response.Status, content)
	}
	return content, err
}

func (w *workloadRecorder) recordConsulRead(ctx context.Context, random *rand.Rand) {
	event := &history.Event{
		Kind: history.KindConsul, Service: drawElement(random, watchedServices...), Endpoints: map[string]string{},
		Datacenter: drawElement(random, relayDatacenter, w.Genesis.Members[0].Datacenter),
	}
	w.recordCall(ctx, event, func(ctx context.Context) error {
		content, err := w.callConsul(ctx, http.MethodGet, "health/service/"+event.Service+"?passing&dc="+event.Datacenter, nil)
		if err != nil {
			return err
		}
		var entries []struct {
			Service struct {
				ID, Address string
				Port        int
			}
		}
		err = json.Unmarshal(content, &entries)
		for _, entry := range entries {
			event.Endpoints[entry.Service.ID] = net.JoinHostPort(entry.Service.Address, strconv.Itoa(entry.Service.Port))
		}
		return err
	})
}

func drawAddress(random *rand.Rand) string {
	return fmt.Sprintf("10.%d.%d.%d:%d", random.IntN(256), random.IntN(256), 1+random.IntN(254), 1024+random.IntN(60000))
}

// recordConsulRegistration keeps a service registered for a while.
func (w *workloadRecorder) recordConsulRegistration(ctx context.Context, random *rand.Rand) {
	w.recordConsulService(ctx, drawAddress(random), func() { _ = sleep(ctx, maxRequestDelay+maxFaultTime/2) }) // The end of ctx ends the calls.
}

// recordConsulService keeps address registered while hold runs. A deregistration succeeds without a quorum, so it has maxRequestDelay to take effect.
func (w *workloadRecorder) recordConsulService(ctx context.Context, address string, hold func()) {
	i, parsed := instance{service: consulService, address: address}, netip.MustParseAddrPort(address)
	id := "task-" + parsed.Addr().String()
	registration := map[string]any{"ID": id, "Name": i.service, "Address": parsed.Addr(), "Port": parsed.Port(), "Tags": []string{"http"}, "Meta": map[string]string{"task": id}}
	callStart := history.Now()
	if _, err := w.callConsul(ctx, http.MethodPut, "agent/service/register", registration); err == nil {
		start := history.Now() // It has committed.
		hold()
		w.recordPresence(history.KindPresent, i, start)
	} else if ctx.Err() == nil {
		w.writer.Append(&history.Event{Kind: history.KindConsul, Start: callStart, End: history.Now(), Error: err.Error()})
	}
	// The agent may be restarting.
	if waitUntil(ctx, func(ctx context.Context) error {
		_, err := w.callConsul(ctx, http.MethodPut, "agent/service/deregister/"+id, nil)
		return err
	}) == nil {
		w.recordAbsence(ctx, i, maxRequestDelay)
	}
}
