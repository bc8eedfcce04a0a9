package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const (
	// enrolmentCheckInterval is the longest time between two checks of a host against its grant, so a change
	// of the grant need not visit the group's hosts. See journal/host-tombstones.md.
	enrolmentCheckInterval = schema.MinAbsence
	maxAbsenceLimit        = 10 * 365 * 24 * time.Hour
	// ReportedAbsence is the absence of a host after which ListGroupsWithAbsentHosts names its group.
	ReportedAbsence   = 7 * 24 * time.Hour
	maxReportedGroups = 20
)

// An absenceNotice says that a recent check found a host of Group absent for more than ReportedAbsence.
type absenceNotice struct {
	Group    string
	Deadline time.Duration
}

func (n *absenceNotice) Wire(c *wire.Codec) {
	c.String(&n.Group, schema.MaxLabelLength)
	schema.WireDuration(c, &n.Deadline)
}

func (n *absenceNotice) getDeadline() time.Duration { return n.Deadline }

// ListGroupsWithAbsentHosts returns up to maxReportedGroups groups that have no MaxAbsence, and in the
// last day had a host that was absent for more than ReportedAbsence.
func (v *View) ListGroupsWithAbsentHosts() (names []string) {
	for _, value := range v.records.Subtree(kindAbsenceNotice.prefix()).All() {
		names = append(names, decodeRecord[absenceNotice](value).Group)
		if len(names) == maxReportedGroups {
			break
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool {
		record, _ := loadGroup(v.records, name)
		return record.MaxAbsence != 0
	})
}

func (t *transaction) planRenewEnrolment(request *VerifiedRequest) (effect, *schema.Refusal) {
	if !t.rules.ExpiresHosts {
		return nil, schema.Refuse(schema.Conflict, "renewing an enrolment needs state version 2, and the cluster has version 1")
	}
	record, grant, refusal := t.loadAuthorHost(request)
	if refusal != nil {
		return nil, refusal
	}
	return func() { t.storeHost(record) }, cmp.Or(checkNoApprovals(request), t.chargeHost(record, grant))
}

// hasEnrolledLastHost reports whether the enrolment under which target was last held continues.
func (t *transaction) hasEnrolledLastHost(target *instance) bool {
	record, found := loadHost(t.records, target.LastHost)
	isLaterEnrolment := t.rules.BlocksInstancesPerEnrolment && record.RevocationIndex > target.LatestIndex
	return found && !record.Revoked && !isLaterEnrolment
}

func (t *transaction) expireHost(record *host) {
	switch {
	case !record.Revoked:
		t.checkAbsence(record)
	case record.Deadline == 0: // it was revoked under state version 1, at an unknown age
		t.endEnrolment(record)
	case record.InstanceCount > 0 || t.barsUsableToken(record) || record.IsAbsent && len(t.listCertificatePages(record.recordKey)) > 0:
		record.Deadline = t.seal.Age + enrolmentCheckInterval
		t.storeHostWithTimer(record)
	default:
		t.records.Delete(record.recordKey)
	}
}

// checkAbsence ends the enrolment of record, or schedules the next check. A host that holds a lease is not absent.
func (t *transaction) checkAbsence(record *host) {
	if record.Deadline == 0 { // state version 1 did not record requests
		record.LastRequestAge = t.seal.Age
	}
	record.Deadline = t.seal.Age + enrolmentCheckInterval
	absence, maxAbsence := t.seal.Age-record.LastRequestAge, t.loadHostGrant(record).MaxAbsence
	switch {
	case record.InstanceCount > 0:
	case maxAbsence != 0 && absence > maxAbsence:
		t.endEnrolment(record)
		// Nobody has distrusted the host, so its token may admit it again.
		if record.IsAbsent = t.rules.TracksHostTokens; !record.IsAbsent {
			record.Token = schema.PublicKey{}
		}
	case maxAbsence != 0:
		record.Deadline = min(record.Deadline, record.LastRequestAge+maxAbsence)
	case absence > ReportedAbsence:
		key, notice := kindAbsenceNotice.nameKey(record.Group), &absenceNotice{record.Group, record.Deadline}
		t.storeRecord(key, notice)
		t.indexes.addTimer(notice.Deadline, key)
	}
	t.storeHostWithTimer(record)
}
