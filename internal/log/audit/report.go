package audit

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A HostReport says what one host name could do during a period. Its lists are in log order.
type HostReport struct {
	// Enrolments and Revocations are those of the name at any time.
	Enrolments  []Enrolment `json:"enrolments"`
	Revocations []Record    `json:"revocations"`
	// Certificates were issued before the period's end, and had not expired at its start.
	Certificates []ReportedCertificate `json:"certificates"`
	// Registrations holds the endpoints at the period's start, and the host's changes during it.
	Registrations []Record `json:"registrations"`
	// Gaps has the last entry of each range that was pruned before the auditor read it.
	Gaps    []Record `json:"gaps"`
	LogSize int64    `json:"log_size"`
	// PartialBefore is that of a SearchResult.
	PartialBefore int64 `json:"partial_before,omitempty"`
}

// An Enrolment is an Enroll with the source of its authority.
type Enrolment struct {
	Record
	Token schema.PublicKey `json:"token,omitzero"`
	// TokenCreation is nil if it precedes the index. TokenSigners are the keys that signed it.
	TokenCreation *Record            `json:"token_creation,omitempty"`
	TokenSigners  []schema.PublicKey `json:"token_signers,omitempty"`
	Group         string             `json:"group,omitempty"`
	// OtherHosts have joined with the same token.
	OtherHosts []string `json:"other_hosts"`
}

// A ReportedCertificate is an Issue with the first request that revoked it, or else the seal of the batch that did so, as by a move or the retirement of its root.
type ReportedCertificate struct {
	Record
	Revocation *Record `json:"revocation,omitempty"`
}

// A reportBuilder keeps the first error of its searches.
type reportBuilder struct {
	HostReport
	search func(Query) (*SearchResult, error)
	err    error
}

// ReportHost reads the index in an Auditor's directory. A zero until leaves the period open.
func ReportHost(ctx context.Context, directory, host string, since, until time.Time) (*HostReport, error) {
	if host == "" {
		return nil, errors.New("host is empty, expected a name")
	}
	b := &reportBuilder{search: func(query Query) (*SearchResult, error) { return Search(ctx, directory, query) }}
	records := b.listRecords(Query{Host: host, AllOperations: true})
	b.Revocations, b.Gaps = selectOperation(records, "RevokeHost", operationRevokeHostAndTokens), b.listRecords(Query{Operation: operationGap})
	b.addEnrolments(host, selectOperation(records, "Enroll"))
	records = slices.DeleteFunc(records, func(r Record) bool {
		return r.Service == "" || r.Operation == operationIssueJWT || !until.IsZero() && !r.Time.Before(until)
	})
	revocations := map[string]map[string][]Record{} // by service and instance
	batchRevocations, retirements := b.listBatchRecords(operationRevocation), b.listBatchRecords(operationRetirement)
	for _, certificate := range selectOperation(records, OperationIssue) {
		if certificate.hasExpiredAt(since) {
			continue
		}
		if revocations[certificate.Service] == nil {
			revocations[certificate.Service] = b.listRevocations(certificate.Service)
		}
		candidates := slices.Concat(b.Revocations, revocations[certificate.Service][certificate.Instance])
		// A request names the cause, and an index of an earlier release has only requests.
		revocation := findRevocation(&certificate, candidates)
		if batch := batchRevocations[strconv.FormatInt(certificate.Index, 10)]; batch != nil && (revocation == nil || batch.Index < revocation.Index) {
			revocation = batch
		}
		if retirement := retirements[certificate.Issuer]; retirement != nil && !certificate.hasExpiredAt(retirement.Time) && (revocation == nil || retirement.Index < revocation.Index) {
			revocation = retirement
		}
		b.Certificates = append(b.Certificates, ReportedCertificate{certificate, revocation})
	}
	b.Registrations = selectRegistrations(records, b.listRecords(Query{Operation: operationTimeShift}), since)
	return &b.HostReport, b.err
}

func (b *reportBuilder) listRecords(query Query) []Record {
	query.Limit = math.MaxInt
	result, err := b.search(query)
	if err != nil {
		b.err = cmp.Or(b.err, err)
		return nil
	}
	b.LogSize, b.PartialBefore = cmp.Or(b.LogSize, result.LogSize), max(b.PartialBefore, result.PartialBefore)
	slices.Reverse(result.Records)
	return result.Records
}

func (b *reportBuilder) listRevocations(service string) map[string][]Record {
	byInstance := map[string][]Record{}
	for _, record := range b.listRecords(Query{Service: service, Operation: "revoke*"}) {
		byInstance[record.Instance] = append(byInstance[record.Instance], record)
	}
	return byInstance
}

// listBatchRecords maps each certificate or root to its first Record with operationRevocation or operationRetirement.
func (b *reportBuilder) listBatchRecords(operation string) map[string]*Record {
	bySubject := map[string]*Record{}
	for _, record := range slices.Backward(b.listRecords(Query{Operation: operation})) {
		bySubject[record.Instance] = &Record{Index: record.Index, Time: record.Time, Operation: record.Operation}
	}
	return bySubject
}

func selectOperation(records []Record, operations ...string) []Record {
	return slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return !slices.Contains(operations, r.Operation) })
}

// hasExpiredAt is false if the index does not have the expiry.
func (r *Record) hasExpiredAt(moment time.Time) bool {
	return !r.Expiry.IsZero() && r.Expiry.Before(moment)
}

func (b *reportBuilder) addEnrolments(host string, records []Record) {
	byToken := map[schema.PublicKey]Enrolment{}
	for _, record := range b.listRecords(Query{Operation: "createtoken"}) {
		if request := record.ParseRequest(); request != nil {
			if creation, isCreation := request.Operation.(*schema.CreateToken); isCreation {
				byToken[creation.TokenKey] = Enrolment{TokenCreation: &record, TokenSigners: request.Signers(), Group: creation.Group}
			}
		}
	}
	hostsByToken := map[schema.PublicKey][]string{}
	for _, record := range b.listRecords(Query{Operation: "enroll"}) {
		if request := record.ParseRequest(); request != nil && record.Host != host {
			hostsByToken[request.Author] = append(hostsByToken[request.Author], record.Host)
		}
	}
	for _, record := range records {
		var token schema.PublicKey
		if request := record.ParseRequest(); request != nil {
			token = request.Author
		}
		enrolment := byToken[token]
		enrolment.Record, enrolment.Token, enrolment.OtherHosts = record, token, slices.Compact(slices.Sorted(slices.Values(hostsByToken[token])))
		b.Enrolments = append(b.Enrolments, enrolment)
	}
}

// findRevocation returns the first of the revocations of a certificate's host or instance that covers it.
func findRevocation(certificate *Record, candidates []Record) (first *Record) {
	for _, candidate := range candidates {
		covers := candidate.Index > certificate.Index && !certificate.hasExpiredAt(candidate.Time)
		if candidate.Operation == "RevokeCertificate" {
			covers = candidate.getRevokedIndex() == certificate.Index
		}
		if covers && (first == nil || candidate.Index < first.Index) {
			first = &candidate
		}
	}
	return first
}

func (r *Record) getRevokedIndex() int64 {
	if request := r.ParseRequest(); request != nil {
		if revocation, isRevocation := request.Operation.(*schema.RevokeCertificate); isRevocation {
			return revocation.Index
		}
	}
	return 0
}

// computeLeaseEnd returns the time at which the log age ends the lease of an Issue or Register. It is zero if the index does not tell.
func computeLeaseEnd(record *Record, timeShifts []Record) time.Time {
	end := record.Expiry
	if record.AgeSpan != 0 {
		end = record.Time.Add(record.AgeSpan)
	}
	for _, shift := range timeShifts {
		if remaining := end.Sub(shift.Expiry); shift.Index > record.Index && !end.IsZero() {
			if remaining < 0 {
				break
			}
			end = shift.Time.Add(max(0, remaining-shift.AgeSpan))
		}
	}
	return end
}

// selectRegistrations returns those of a host's records that change an endpoint after since, and those
// that set an endpoint whose lease lasted until then.
func selectRegistrations(records, timeShifts []Record, since time.Time) (selected []Record) {
	// The Expiry of lease is the end of the instance's lease.
	type endpoint struct{ registration, lease Record }
	endpoints := map[schema.InstanceName]endpoint{}
	addIfLasting := func(e endpoint) {
		if e.registration.Address != "" && e.registration.Time.Before(since) && !e.lease.hasExpiredAt(since) {
			selected = append(selected, e.registration)
		}
	}
	for _, record := range records {
		name := schema.InstanceName{Service: record.Service, Instance: record.Instance}
		current := endpoints[name]
		isRemoval, hasLapsed := record.Operation == "Deregister" || record.Operation == "Release", current.lease.hasExpiredAt(record.Time)
		isChange := isRemoval || record.Address != "" && (hasLapsed || record.Address != current.registration.Address || record.Aliases != current.registration.Aliases)
		if isChange && !record.Time.Before(since) {
			selected = append(selected, record)
		}
		if isChange || hasLapsed {
			if !record.Time.Before(since) {
				addIfLasting(current)
			}
			current.registration = record
		}
		if end := computeLeaseEnd(&record, timeShifts); end.IsZero() || end.After(current.lease.Expiry) { // a shorter lifetime shortens no lease
			current.lease.Expiry = end
		}
		endpoints[name] = current
	}
	for _, current := range endpoints {
		addIfLasting(current)
	}
	slices.SortFunc(selected, func(a, b Record) int { return cmp.Compare(a.Index, b.Index) })
	return selected
}
