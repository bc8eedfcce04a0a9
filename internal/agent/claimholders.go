package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/agent/unixsocket"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/schema"
)

// This file lets a restarted agent know who has held which instance. See journal/bugs/agent/restart-forgets-claims.md.

// holdersFileName is that of a JSON list of claimHolder in the state directory.
const holdersFileName = "claims.json"

// A claimHolder is the stored form of a claim.
type claimHolder struct {
	Name       schema.InstanceName `json:"name"`
	ExtraNames []string            `json:"extra_names,omitempty"`
	Caller     unixsocket.Caller   `json:"caller"`
	// Process is unknown unless the caller has sent claimapi.UntilExitHeader.
	Process unixsocket.Process `json:"process"`
}

func (c *claim) describeHolder() claimHolder {
	return claimHolder{c.name, c.extraNames, c.caller, c.process}
}

// loadHolders reserves the instances of the previous agent's claims, unless their processes have ended.
// It reports false if those claims are unknown, as after an upgrade or on a full disk.
func (s *claimSet) loadHolders(directory string) (isKnown bool) {
	var holders []claimHolder
	encoded, err := os.ReadFile(filepath.Join(directory, holdersFileName))
	if err != nil || json.Unmarshal(encoded, &holders) != nil {
		return false
	}
	reservations := map[schema.InstanceName]claimHolder{}
	for _, holder := range holders {
		if holder.Process.ID == 0 || holder.Process.IsRunning() {
			reservations[holder.Name] = holder
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reservations = reservations
	return true
}

// findReservation returns the holder that the previous agent has had for name, until that holder's claim or process ends.
func (s *claimSet) findReservation(name schema.InstanceName) (holder claimHolder, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holder, found = s.reservations[name]
	return holder, found
}

// cancelReservation follows a refusal of held. It has no effect unless that is the holder's claim.
func (s *claimSet) cancelReservation(held *claim) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if holder := s.reservations[held.name]; holder.Caller == held.caller && holder.Process == held.process {
		delete(s.reservations, held.name)
		s.recordChangeLocked()
	}
}

// endReservations deletes those for which hasEnded holds. It calls that without the mutex.
func (s *claimSet) endReservations(hasEnded func(claimHolder) bool) {
	s.mutex.Lock()
	holders := slices.Collect(maps.Values(s.reservations))
	s.mutex.Unlock()
	for _, holder := range holders {
		if hasEnded(holder) {
			s.mutex.Lock()
			delete(s.reservations, holder.Name)
			s.recordChangeLocked()
			s.mutex.Unlock()
		}
	}
}

func (s *claimSet) recordChangeLocked() {
	select {
	case s.holdersChanged <- struct{}{}:
	default:
	}
}

// listHolders returns those of the claims and of the reservations.
func (s *claimSet) listHolders() []claimHolder {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holders := make([]claimHolder, 0, len(s.claims)+len(s.reservations))
	for _, held := range s.claims {
		holders = append(holders, held.describeHolder())
	}
	for name, holder := range s.reservations {
		if s.claims[name] == nil {
			holders = append(holders, holder)
		}
	}
	return holders
}

func (s *claimSet) collectReservedNames() map[schema.InstanceName]bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	names := make(map[schema.InstanceName]bool, len(s.reservations))
	for name := range s.reservations {
		names[name] = true
	}
	return names
}

// awaitPreviousClaims keeps the reconciler from releasing the instances that callers may claim again.
func (a *agent) awaitPreviousClaims() {
	if a.host.Agent.APISocket == "" {
		return
	}
	a.client.SetAwaitsClaims(!a.areClaimsKnown)
	a.client.SetAwaitedInstances(a.claims.collectReservedNames())
}

// maintainHolders is the component that ends the reservations of ended processes, and stores the holders.
func (a *agent) maintainHolders(ctx context.Context) error {
	storageEnded := make(chan struct{})
	go func() {
		defer close(storageEnded)
		a.storeHolders(ctx)
	}()
	hasReservations := true
	repeatUntilDone(ctx, resourceCheckInterval, func() {
		if hasReservations {
			a.claims.endReservations(func(holder claimHolder) bool { return holder.Process.ID != 0 && !holder.Process.IsRunning() })
			names := a.claims.collectReservedNames()
			a.client.SetAwaitedInstances(names)
			hasReservations = len(names) > 0
		}
	})
	_ = runWithTimeout(sharedWaitTimeout, func() { <-storageEnded }) // A hung volume does not delay the exit.
	return nil
}

// storeHolders writes the file after each change, and while it is missing. It deletes a file that it cannot replace, since
// the next agent would release the claims that it lacks.
func (a *agent) storeHolders(ctx context.Context) {
	if a.stateDirectory == nil {
		return
	}
	path := filepath.Join(a.stateDirectory.path, holdersFileName)
	if a.host.Agent.APISocket == "" {
		_ = os.Remove(path) // It rarely exists.
		return
	}
	ticker := time.NewTicker(resourceCheckInterval)
	defer ticker.Stop()
	for isChanged, hasFailed := true, false; ; {
		holders := a.claims.listHolders()
		if ctx.Err() != nil { // The stop ends every claim, and their callers will repeat them.
			return
		}
		if _, err := os.Stat(path); isChanged || errors.Is(err, fs.ErrNotExist) {
			err := writeHolders(a.stateDirectory.path, holders)
			if err != nil && !hasFailed {
				a.logger.Warn("cannot store the claims, so a restart would reserve their instances only briefly", "error", err)
			}
			if hasFailed = err != nil; hasFailed {
				_ = os.Remove(path) // Nothing more can be done if that fails too.
			}
		}
		select {
		case <-a.claims.holdersChanged:
			isChanged = true
		case <-ticker.C:
			isChanged = hasFailed
		case <-ctx.Done():
		}
	}
}

func writeHolders(directoryPath string, holders []claimHolder) error {
	encoded, err := json.Marshal(holders)
	if err != nil {
		return err
	}
	directory, err := disk.MakeDirectory(directoryPath)
	if err != nil {
		return err
	}
	return disk.WriteFile(directory, holdersFileName, encoded, 0o600)
}
