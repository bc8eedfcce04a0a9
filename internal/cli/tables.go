package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

var hostTable = table[state.HostListing]{
	noun: "hosts", header: "HOST\tGROUP\tDATACENTER\tINSTANCES\tLAST REQUEST\tPROCESSES", example: "septet host list --group billing --datacenter ams",
	readRows: (*state.Reader).ListHosts,
	getName:  func(h *state.HostListing) string { return h.Name },
	formatRow: func(h *state.HostListing) string {
		group, lastRequest, processes := h.Group, "", fmt.Sprint(h.ProcessCount)
		if h.IsDown {
			processes = "down"
		}
		if h.IsGroupDeleted {
			group += " (deleted)"
		}
		if h.Absence != nil {
			lastRequest = formatSeconds(*h.Absence) + " ago"
		}
		return joinColumns(h.Name, group, h.Datacenter, h.InstanceCount, lastRequest, processes)
	},
	filters: map[string]func(*state.HostListing) []string{
		"name":       func(h *state.HostListing) []string { return []string{h.Name} },
		"group":      func(h *state.HostListing) []string { return []string{h.Group} },
		"datacenter": func(h *state.HostListing) []string { return []string{h.Datacenter} },
		"token":      func(h *state.HostListing) []string { return []string{formatOptionalKey(h.Token)} },
	},
}

var instanceTable = table[state.InstanceListing]{
	noun: "instances", header: "SERVICE\tINSTANCE\tHOST\tADDRESS\tSTATUS\tLEASE\tCERTIFICATE", example: "septet instance list --service 'billing-*' --limit 100",
	readRows: (*state.Reader).ListInstances,
	getName:  func(i *state.InstanceListing) string { return i.String() },
	formatRow: func(i *state.InstanceListing) string {
		lease, certificate := formatSeconds(i.RemainingLease)+" left", ""
		if i.IsRevoked {
			lease = "revoked"
		}
		if i.CertificateIndex != 0 {
			certificate = fmt.Sprintf("index %d until %s", i.CertificateIndex, i.CertificateExpiry.Format(time.RFC3339))
		}
		return joinColumns(i.Service, i.Instance, i.Host, i.Address, i.Status, lease, certificate)
	},
	filters: map[string]func(*state.InstanceListing) []string{
		"service":  listServiceAndAliases,
		"instance": func(i *state.InstanceListing) []string { return []string{i.Instance} },
		"host":     func(i *state.InstanceListing) []string { return []string{i.Host} },
		"address":  func(i *state.InstanceListing) []string { return []string{i.Address} },
	},
}

func listServiceAndAliases(instance *state.InstanceListing) []string {
	names := []string{instance.Service}
	for _, alias := range instance.Aliases {
		names = append(names, schema.AliasPrefix+alias)
	}
	return names
}

var nameTable = table[state.NameListing]{
	noun: "names", header: "SERVICE\tENDPOINTS\tWITHDRAWN", example: "septet name list --service 'billing-*'",
	readRows:  (*state.Reader).ListNames,
	getName:   func(n *state.NameListing) string { return n.Service },
	formatRow: func(n *state.NameListing) string { return joinColumns(n.Service, n.EndpointCount, n.WithdrawnCount) },
	filters:   map[string]func(*state.NameListing) []string{"service": func(n *state.NameListing) []string { return []string{n.Service} }},
}

var groupTable = table[state.GroupListing]{
	noun: "groups", header: "GROUP\tSERVICES\tNETWORKS\tMAX INSTANCES\tOPERATIONS A MINUTE\tMAX ABSENCE\tO\tOU\tMAX LIFETIME\tISSUERS\tEXTRA NAMES", example: "septet group list --service billing-api",
	readRows: func(reader *state.Reader) ([]state.GroupListing, error) { return reader.ListGroups() },
	getName:  func(g *state.GroupListing) string { return g.Name },
	formatRow: func(g *state.GroupListing) string {
		formatLimit := func(limit time.Duration) string {
			if limit == 0 {
				return ""
			}
			return formatSeconds(limit)
		}
		return joinColumns(g.Name, strings.Join(g.Services, ","), strings.Join(g.Networks, ","), g.MaxInstances, g.OperationsPerMinute, formatLimit(g.MaxAbsence),
			g.Subject.Organization, g.Subject.OrganizationalUnit, formatLimit(g.MaxLifetime), strings.Join(g.Issuers, ","), strings.Join(g.ListExtraSubtrees(), ","))
	},
	filters: map[string]func(*state.GroupListing) []string{
		"name":    func(g *state.GroupListing) []string { return []string{g.Name} },
		"service": func(g *state.GroupListing) []string { return g.Services },
	},
}

var tokenTable = table[state.TokenListing]{
	noun: "tokens", header: "PUBLIC KEY\tGROUP\tUSES LEFT\tTIME LEFT\tREVOKED HOSTS", example: "septet token list --group billing",
	readRows: (*state.Reader).ListTokens,
	getName:  func(t *state.TokenListing) string { return formatOptionalKey(t.Key) },
	formatRow: func(t *state.TokenListing) string {
		group := t.Group
		if t.IsSuspended {
			group += " (outside its author's scope)"
		}
		return joinColumns(formatOptionalKey(t.Key), group, t.RemainingUses, formatSeconds(t.RemainingLifetime), t.RevokedHostCount)
	},
	filters: map[string]func(*state.TokenListing) []string{"group": func(t *state.TokenListing) []string { return []string{t.Group} }},
}

var operatorTable = table[state.OperatorListing]{
	noun: "operators", header: "OPERATOR\tSERVICES\tPUBLIC KEY", example: "septet operator list --service billing-api",
	readRows: (*state.Reader).ListOperators, hasScopes: true,
	getName: func(o *state.OperatorListing) string { return o.Name },
	formatRow: func(o *state.OperatorListing) string {
		return joinColumns(o.Name, strings.Join(o.Services, ","), o.Key)
	},
	filters: map[string]func(*state.OperatorListing) []string{
		"name":    func(o *state.OperatorListing) []string { return []string{o.Name} },
		"service": func(o *state.OperatorListing) []string { return o.Services },
	},
}

// joinColumns prints an empty value as "-".
func joinColumns(values ...any) string {
	columns := make([]string, len(values))
	for index, value := range values {
		columns[index] = cmp.Or(fmt.Sprint(value), "-")
	}
	return strings.Join(columns, "\t")
}

func formatSeconds(duration time.Duration) string {
	return config.FormatDuration(duration.Round(time.Second))
}

func formatOptionalKey(key schema.PublicKey) string {
	if key == (schema.PublicKey{}) {
		return ""
	}
	return key.String()
}
