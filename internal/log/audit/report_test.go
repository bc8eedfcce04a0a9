package audit

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestHostReportCoversWhatWasValidInThePeriod(t *testing.T) {
	directory := disk.Directory(t.TempDir())
	writer, err := openIndexWriter(directory, 0)
	testutil.RequireNoError(t, err)
	getTime := func(hour int64) time.Time { return time.Unix(3600*hour, 0).UTC() }
	revokeFifth := string((&schema.Request{Operation: &schema.RevokeCertificate{Index: 5}}).Marshal())
	// The index of a record is its hour, and the period is from hour 10 to hour 14.
	for index, row := range [][5]string{
		1:  {"Issue", "expired", "h1", "10.0.0.1:1"},
		2:  {"Issue", "renewed", "h1", "10.0.0.2:1"},
		5:  {"Issue", "renewed", "h1"},
		6:  {"Issue", "renewed", "h1", "10.0.0.2:1"},
		7:  {"Issue", "removed", "h1", "10.0.0.3:1"},
		8:  {"Deregister", "removed", "h1"},
		9:  {"Issue", "other", "h2", "10.0.0.4:1"},
		10: {"RevokeCertificate", "renewed", 4: revokeFifth},
		11: {"RevokeInstance", "removed"},
		12: {"Issue", "renewed", "h1", "10.0.0.5:1"},
		14: {"Issue", "late", "h1", "10.0.0.6:1"},
		15: {"RevokeHost", "", "h1"},
	} {
		hour := int64(index)
		record := Record{Index: hour, Time: getTime(hour), Operation: row[0], Service: row[1], Instance: row[1], Host: row[2], Address: row[3]}
		record.Request = row[4]
		if record.Operation == OperationIssue {
			record.Expiry = getTime(hour + 6)
		}
		testutil.RequireNoError(t, writer.add(&record))
	}
	testutil.RequireNoError(t, writer.flush(16))
	report, err := ReportHost(t.Context(), string(directory), "h1", getTime(10), getTime(14))
	testutil.RequireNoError(t, err)
	revocations, registrations := map[int64]int64{}, []int64{}
	for _, certificate := range report.Certificates {
		revocations[certificate.Index] = cmp.Or(certificate.Revocation, new(Record)).Index
	}
	for _, registration := range report.Registrations {
		registrations = append(registrations, registration.Index)
	}
	if actual, expected := fmt.Sprint(revocations, registrations), "map[5:10 6:0 7:11 12:15] [2 12]"; actual != expected {
		t.Errorf("revocations by certificate, and registrations, are %s, expected %s", actual, expected)
	}
}

// A copy of the index omits the RevokeInstance, and so is like that after a move.
func TestHostReportShowsARevocationThatNoRequestNames(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir()}
	f.Execute(f.Sign("admin", &schema.RevokeInstance{Name: schema.InstanceName{Service: "web", Instance: "i1"}}))
	f.Publish()
	f.expectSuccess(f.runAudit(config), 0)
	records := func(query Query) []Record {
		query.Limit = 10
		return testutil.Must(Search(t.Context(), config.Directory, query)).Records
	}
	certificates, revocations := records(Query{Instance: "i1"}), records(Query{Operation: operationRevocation})
	if len(certificates) != 1 || len(revocations) != 1 {
		t.Fatalf("the index has the certificates %+v and the revocations %+v, expected one of each", certificates, revocations)
	}
	directory := t.TempDir()
	writer := testutil.Must(openIndexWriter(disk.Directory(directory), 0))
	testutil.RequireNoError(t, writer.add(&certificates[0]))
	testutil.RequireNoError(t, writer.add(&revocations[0]))
	testutil.RequireNoError(t, writer.flush(revocations[0].Index+1))
	report := testutil.Must(ReportHost(t.Context(), directory, "h1", time.Time{}, time.Time{}))
	if revocation := report.Certificates[0].Revocation; revocation == nil || revocation.Index != f.Machine.View().LogSize()-1 {
		t.Errorf("revocation is %+v, expected the last seal", revocation)
	}
}

func TestHostReportShowsTheRetirementOfACertificatesRoot(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir()}
	rsaRoot := f.AddRSARoot()
	issue := audittest.NewIssue("web", "rsa", "")
	issue.UsesRSA, issue.AcceptsTerms = true, true
	f.Execute(f.Sign("h1", issue))
	retirementIndexes := map[bool]int64{}
	for _, operation := range []schema.Operation{&schema.RetireRSARoot{Root: rsaRoot}, &schema.ReplaceRoot{}} {
		f.Execute(f.Sign("admin", operation))
		_, isRSA := operation.(*schema.RetireRSARoot)
		retirementIndexes[isRSA] = f.Publish().Size - 1
	}
	f.expectSuccess(f.runAudit(config), 0)
	report := testutil.Must(ReportHost(t.Context(), config.Directory, "h1", time.Time{}, time.Time{}))
	if len(report.Certificates) < 2 {
		t.Fatalf("the report has %d certificates, expected at least 2", len(report.Certificates))
	}
	for _, certificate := range report.Certificates {
		if expected := retirementIndexes[certificate.Instance == "rsa"]; certificate.Revocation == nil || certificate.Revocation.Index != expected {
			t.Errorf("instance %s has the revocation %+v, expected entry %d", certificate.Instance, certificate.Revocation, expected)
		}
	}
}

func TestHostReportShowsARevocationThatARecoveryRepeats(t *testing.T) {
	t.Parallel()
	f, dropped, config := newFixture(t), newFixture(t), Config{Directory: t.TempDir()}
	dropped.Execute(dropped.Sign("admin", &schema.RevokeHost{Host: "h1"}))
	dropped.Publish()
	plan := f.PlanRecovery(dropped.Log)
	f.ApplyRecovery(plan, "admin")
	f.expectSuccess(f.runAudit(config), 0)
	report := testutil.Must(ReportHost(t.Context(), config.Directory, "h1", time.Time{}, time.Time{}))
	if len(report.Revocations) != 1 || report.Revocations[0].Index != plan.Kept.Size || report.Revocations[0].Signer != "recovery:1" {
		t.Errorf("the revocations are %+v, expected one by recovery 1 at entry %d", report.Revocations, plan.Kept.Size)
	}
}
