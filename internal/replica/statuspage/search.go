package statuspage

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// Bounds on one search. The log has no index by name, so only its end is scanned.
const (
	maxQueryLength    = 300
	maxInstanceRows   = 100
	maxEntryRows      = 25
	maxScannedCount   = 4096
	maxScannedBytes   = 4 << 20
	entriesPerLogRead = 64
)

// A search is the model of search.html.
type search struct {
	*Snapshot
	Query  string
	Errors []string
	// Entry is set if the query is an index.
	Entry *entryView
	// Instances is the first part of the service's EndpointCount endpoints.
	Instances     []instanceRow
	EndpointCount int64
	// Entries holds the matches among the last ScannedCount entries, latest first.
	Entries      []*entryView
	ScannedCount int64
}

// An instanceRow is an instance with its endpoint, if it has one.
type instanceRow struct {
	schema.Endpoint
	Host             string
	Certificate      label
	CertificateIndex int64
}

// indexPattern matches a query for an index or a serial number, but no name such as "db".
var indexPattern = regexp.MustCompile(`(?i)^(#?-?[0-9][0-9,]*|(serial=|0x)[0-9a-f]+|[0-9a-f]{2}(:[0-9a-f]{2})+)$`)

// runSearch finds an index or a name. An empty query lists the latest entries.
func runSearch(snapshot *Snapshot, log Log, query string) *search {
	s := &search{Snapshot: snapshot}
	if len(query) > maxQueryLength {
		s.addError("The query has %d bytes, expected at most %d.", len(query), maxQueryLength)
		return s
	}
	s.Query = strings.TrimSpace(query)
	if indexPattern.MatchString(s.Query) {
		// A service name may consist of digits too.
		s.findInstances(schema.InstanceName{Service: s.Query})
		index, err := config.ParseIndex(strings.ReplaceAll(strings.TrimPrefix(s.Query, "#"), ",", ""))
		if err != nil {
			s.addError("The entry is not in the log, or the query does not identify it: %v.", err)
		} else {
			s.findEntry(log, index)
		}
		return s
	}
	name := parseName(snapshot.Chain.Genesis().Domain, s.Query)
	if s.Query != "" {
		if err := (names.Query{Service: name.Service, Instance: name.Instance}).Validate(); err != nil {
			s.addError("%v. Enter a log index, or a name such as billing, billing/b1 or b1.billing.svc.", err)
			return s
		}
		s.findInstances(name)
	}
	s.scanLog(log, name)
	return s
}

// parseName accepts SERVICE/INSTANCE, a SPIFFE ID, and what schema.SplitDNSName does.
func parseName(domain, query string) schema.InstanceName {
	query = strings.TrimPrefix(strings.ToLower(query), pki.FormatSPIFFEID(domain, ""))
	if service, instance, found := strings.Cut(query, "/"); found {
		return schema.InstanceName{Service: service, Instance: instance}
	}
	return schema.SplitDNSName(domain, query)
}

func (s *search) addError(format string, arguments ...any) {
	s.Errors = append(s.Errors, fmt.Sprintf(format, arguments...))
}

func (s *search) findEntry(log Log, index int64) {
	switch size := s.View.LogSize(); {
	case index < 0 || index >= size:
		s.addError("Index %d is not in the log, whose committed size on this replica is %d.", index, size)
	case index < s.Stats.Log.FirstIndex:
		s.addError("Entry %d is pruned. The first stored entry is %d.", index, s.Stats.Log.FirstIndex)
	default:
		encoded, err := log.ReadEntries(index, index+1, 0)
		if err == nil {
			s.Entry, err = parseEntryView(index, encoded[0])
		}
		if err != nil {
			s.addError("Cannot read entry %d: %v.", index, err)
		}
	}
}

func (s *search) findInstances(name schema.InstanceName) {
	if name.Instance != "" {
		endpoint := schema.Endpoint{InstanceName: name}
		value, isRegistered := s.View.Names().Get(nametrie.Key(name))
		if _, isLeased := s.View.FindInstance(name); isRegistered && wire.Unmarshal(value, &endpoint) == nil || isLeased {
			s.addInstance(endpoint)
		}
		return
	}
	subtree := s.View.Names().Subtree(nametrie.ServicePrefix(name.Service))
	s.EndpointCount = int64(subtree.Len())
	for _, value := range subtree.All() {
		if len(s.Instances) == maxInstanceRows {
			break
		}
		if endpoint := new(schema.Endpoint); wire.Unmarshal(value, endpoint) == nil {
			s.addInstance(*endpoint)
		}
	}
	slices.SortFunc(s.Instances, func(a, b instanceRow) int { return strings.Compare(a.Instance, b.Instance) })
}

func (s *search) addInstance(endpoint schema.Endpoint) {
	row := instanceRow{Endpoint: endpoint}
	if status, found := s.View.FindInstance(endpoint.InstanceName); found {
		row.Host, row.CertificateIndex = status.Host, status.CertificateIndex
		row.Certificate = describeExpiry(status.CertificateExpiry.Time(), s.WallTime)
	}
	s.Instances = append(s.Instances, row)
}

// scanLog reads backwards from the committed head, for entries about name or, if it is zero, for any.
func (s *search) scanLog(log Log, name schema.InstanceName) {
	end, scannedBytes := s.View.LogSize(), 0
	for first := max(s.Stats.Log.FirstIndex, end-maxScannedCount); end > first && scannedBytes < maxScannedBytes; {
		start := max(first, end-entriesPerLogRead)
		entries, err := log.ReadEntries(start, end, entriesPerLogRead*schema.MaxEntryLength)
		if err != nil {
			s.addError("Cannot read the entries from %d to %d: %v.", start, end-1, err)
			return
		}
		for offset, encoded := range slices.Backward(entries) {
			s.ScannedCount++
			scannedBytes += len(encoded)
			if schema.IsSeal(encoded) {
				continue
			}
			if entry, err := parseEntryView(start+int64(offset), encoded); err == nil && entry.isAbout(name) {
				s.Entries = append(s.Entries, entry)
				if len(s.Entries) == maxEntryRows {
					return
				}
			}
		}
		end = start
	}
}
