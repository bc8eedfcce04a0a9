package config

import (
	"cmp"
	"errors"
	"strconv"
)

// defaultMaxClaims leaves most of the default grant to other users.
const defaultMaxClaims = 250

// A ClaimRule lets local processes claim instances on Agent.APISocket, as `septet run` does.
type ClaimRule struct {
	// User and Group are those of a Workload.
	User  string `toml:"user,omitempty"`
	Group string `toml:"group,omitempty"`
	// Services holds names and patterns.
	Services []string `toml:"services"`
	// ExtraNames holds those that a claim may request. The grant alone would let each user have any name of the host.
	ExtraNames []string `toml:"extra_names,omitempty"`
	// MaxInstances bounds the claims of one user ID at a time.
	MaxInstances uint16 `toml:"max_instances,omitempty"`
}

func (h *Host) checkClaimRules(file *document) {
	file.recordError("agent.api_socket", CheckSocketPath(h.Agent.APISocket))
	if h.Agent.APISocket != "" && h.Agent.APISocket == h.Agent.WorkloadSocket {
		file.recordError("agent.api_socket", errors.New("api_socket is also workload_socket, expected another path"))
	}
	for index := range h.Claims {
		rule, key := &h.Claims[index], "claim."+strconv.Itoa(index)
		if rule.User == "" && rule.Group == "" {
			file.recordError(key, errors.New(`[[claim]] needs at least one of the keys "user" and "group"`))
		}
		if h.Agent.APISocket == "" {
			file.recordError(key, errors.New(`[[claim]] needs the key "api_socket" in [agent]`))
		}
		var err error
		rule.Services, err = NormalizeServicePatterns(rule.Services)
		file.recordError(key+".services", err)
		rule.ExtraNames, err = NormalizeExtraNames(rule.ExtraNames)
		file.recordError(key+".extra_names", err)
		rule.MaxInstances = cmp.Or(rule.MaxInstances, defaultMaxClaims)
	}
}
