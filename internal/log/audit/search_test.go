package audit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// TestSearchEqualsAScan also reopens the index at earlier sizes, as after a crash.
func TestSearchEqualsAScan(t *testing.T) {
	directory, random := disk.Directory(t.TempDir()), rand.New(rand.NewPCG(1, 0))
	var records []Record
	var size int64
	for range 6 {
		writer, err := openIndexWriter(directory, size)
		testutil.RequireNoError(t, err)
		for range 500 {
			size += random.Int64N(3000)
			record := Record{
				Index: size, Time: time.UnixMilli(size).UTC(), Operation: []string{OperationIssue, "Register"}[random.IntN(2)],
				Service: fmt.Sprint("s", random.IntN(20)), Instance: fmt.Sprint("i", random.IntN(3)), Host: fmt.Sprint("h", random.IntN(20)),
				Address: fmt.Sprintf("10.0.0.%d:%d", random.IntN(20), 80+random.IntN(2)),
			}
			testutil.RequireNoError(t, writer.add(&record))
			records, size = append(records, record), size+1
		}
		testutil.RequireNoError(t, writer.flush(size))
		records = records[:len(records)-20]
		size = records[len(records)-1].Index + 1
	}
	writer, err := openIndexWriter(directory, size)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, writer.flush(size))
	slices.Reverse(records)
	for _, query := range []Query{
		{Service: "s1"}, {Service: "s1*", AllOperations: true}, {Host: "h3"}, {Host: "h3", Service: "s4"}, {Instance: "i2"}, {Service: "absent"},
		{Since: time.UnixMilli(1e6), Until: time.UnixMilli(3e6)}, {Host: "h1*"}, {Host: "h1*", Service: "s4"}, {Instance: "i*"},
		{Address: "10.0.0.1:"}, {Address: "10.0.0.1:80"}, {Serials: []int64{records[len(records)/2].Index}, AllOperations: true},
	} {
		expected := slices.DeleteFunc(slices.Clone(records), func(record Record) bool { return !query.matches(&record) })
		if (len(expected) == 0) != (query.Service == "absent") {
			t.Errorf("%+v matches %d records", query, len(expected))
		}
		for _, query.Limit = range []int{3, len(records)} {
			result, err := Search(t.Context(), string(directory), query)
			testutil.RequireNoError(t, err)
			if !slices.Equal(result.Records, expected[:min(len(expected), query.Limit)]) || result.IsTruncated != (len(expected) > query.Limit) || result.LogSize != size {
				t.Errorf("%+v gives %d records of %d entries, expected the first of %d of %d", query, len(result.Records), result.LogSize, len(expected), size)
			}
		}
	}
}

func TestSearchListsRemovalsAndTakesNoOperatorForAHost(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir()}
	name := schema.InstanceName{Service: "web", Instance: "i1"}
	f.Execute(f.Sign("admin", &schema.SetOperator{Operator: "h1", Key: schema.PublicKeyOf(verifytest.DeriveKey("operator")), Services: []string{"web"}}))
	f.Execute(f.Sign("operator", &schema.Deregister{Name: name}))
	f.Execute(f.Sign("h1", &schema.Release{Name: name}))
	f.Publish()
	f.expectSuccess(f.runAudit(config), 0)
	result, err := Search(t.Context(), config.Directory, Query{Service: "web", Instance: "i1", AllOperations: true, Limit: 10})
	testutil.RequireNoError(t, err)
	var found []string
	for _, record := range result.Records {
		found = append(found, record.Operation+":"+record.Host)
	}
	if expected := []string{"Release:h1", "Deregister:", "Issue:h1"}; !slices.Equal(found, expected) {
		t.Errorf("records are %q, expected %q", found, expected)
	}
}

func FuzzSegment(f *testing.F) {
	directory := f.TempDir()
	writer, err := openIndexWriter(disk.Directory(directory), 0)
	testutil.RequireNoError(f, err)
	testutil.RequireNoError(f, writer.add(&Record{Operation: OperationIssue, Service: "web", Host: "h1"}))
	testutil.RequireNoError(f, writer.flush(1))
	path := filepath.Join(directory, indexName, formatSegmentName(0))
	valid, err := os.ReadFile(path)
	testutil.RequireNoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
		_, _ = Search(t.Context(), directory, Query{Service: "web", Limit: 1})
		_, _ = openIndexWriter(disk.Directory(directory), 1)
	})
}

func TestSearchAndHostReportCoverAliases(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir()}
	grant := schema.Grant{Services: []string{"web", "@wiki", "@wiki2"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1000, OperationsPerMinute: 1 << 20}
	f.Execute(f.Sign("admin", &schema.SetGroup{Group: "all", Grant: grant}))
	issue := audittest.NewIssue("web", "i1", "10.0.0.1:443")
	issue.Options = &schema.EndpointOptions{Aliases: []string{"wiki2", "wiki"}}
	f.Execute(f.Sign("h1", issue))
	f.Execute(f.Sign("h1", &schema.Register{Name: issue.Name, Address: issue.Address, Options: &schema.EndpointOptions{Aliases: []string{"wiki2"}}}))
	f.Publish()
	f.expectSuccess(f.runAudit(config), 0)
	result, err := Search(t.Context(), config.Directory, Query{Service: "@wiki", AllOperations: true, Limit: 10})
	testutil.RequireNoError(t, err)
	report, err := ReportHost(t.Context(), config.Directory, "h1", time.Time{}, time.Time{})
	testutil.RequireNoError(t, err)
	if len(result.Records) != 1 || len(report.Registrations) != 602 || result.Records[0] != report.Certificates[600].Record {
		t.Errorf("search gives %+v and the report has %d registrations, expected the last certificate and 602", result.Records, len(report.Registrations))
	}
}

func TestSearchFindsNamespacePatternsAndEveryCertificate(t *testing.T) {
	directory := t.TempDir()
	writer, err := openIndexWriter(disk.Directory(directory), 0)
	testutil.RequireNoError(t, err)
	for _, record := range []Record{
		{Index: 1, Operation: OperationIssue, Service: "etl.prod"},
		{Index: 2, Operation: OperationIssue, Service: "web", RecordDetails: RecordDetails{LeaseDetails: LeaseDetails{Aliases: joinAliases(nil, "10.1.0.7", "fd00::")}}},
		{Index: 3, Operation: GetTypeName(new(schema.RenewTransport))},
		{Index: 4, Operation: "Register", Service: "web"},
	} {
		testutil.RequireNoError(t, writer.add(&record))
	}
	testutil.RequireNoError(t, writer.flush(5))
	for query, expected := range map[*Query][]int64{
		{Service: "*.prod"}: {1}, {Service: "e*.prod"}: {1}, {Service: "*.pr*"}: {1}, {Service: "*.*"}: {1}, {Service: "*.test"}: nil,
		{Address: "10.1.0.7:"}: {2}, {Address: "[fd00::]:"}: {2}, {Address: "10.1.0.7:443"}: nil, {Serials: []int64{3}}: {3}, {Serials: []int64{4}}: nil, {Serials: []int64{4, 3, 1 << 40}}: {3},
	} {
		if actual := searchIndexes(t, directory, *query); !slices.Equal(actual, expected) {
			t.Errorf("%+v finds %v, expected %v", query, actual, expected)
		}
	}
}

func searchIndexes(t *testing.T, directory string, query Query) (indexes []int64) {
	t.Helper()
	query.Limit = math.MaxInt
	result, err := Search(t.Context(), directory, query)
	testutil.RequireNoError(t, err)
	for _, record := range result.Records {
		indexes = append(indexes, record.Index)
	}
	return indexes
}

func TestSearchCoversEachPassOfARunningAuditor(t *testing.T) {
	t.Parallel()
	f, directory := newFixture(t), t.TempDir()
	client, err := logclient.New(f.GenesisHash(), []string{f.url}, time.Minute)
	testutil.RequireNoError(t, err)
	defer client.Close()
	auditor, err := Open(Config{Client: client, Directory: directory, SkipMembers: true, OnEvent: func(Event) {}})
	testutil.RequireNoError(t, err)
	defer auditor.Close()
	for count := 1; count <= 5; count++ {
		f.issue("shop", 1)
		if count == 4 {
			auditor.savedAt = time.Time{}
		}
		_, err := auditor.RunPass(t.Context())
		testutil.RequireNoError(t, err)
		if indexes := searchIndexes(t, directory, Query{Service: "shop"}); len(indexes) != count {
			t.Fatalf("search finds %v after pass %d, expected one certificate for each pass", indexes, count)
		}
	}
}

func TestTailsCoverEachRecordOnceAcrossSegmentsAndCrashes(t *testing.T) {
	directory, random := disk.Directory(t.TempDir()), rand.New(rand.NewPCG(2, 0))
	writer, err := openIndexWriter(directory, 0)
	testutil.RequireNoError(t, err)
	var expected []int64
	var size, savedSize int64
	for range 80 {
		switch random.IntN(8) {
		case 0:
			testutil.RequireNoError(t, writer.flush(size))
			savedSize = size
		case 1:
			writer, err = openIndexWriter(directory, savedSize)
			testutil.RequireNoError(t, err)
			size, expected = savedSize, slices.DeleteFunc(expected, func(index int64) bool { return index >= savedSize })
		}
		size += 1 + random.Int64N(segmentLength/4)
		expected = slices.Insert(expected, 0, size-1)
		testutil.RequireNoError(t, writer.add(&Record{Index: size - 1, Operation: OperationIssue, Service: "web"}))
		testutil.RequireNoError(t, writer.flushTail(size))
		if actual := searchIndexes(t, string(directory), Query{Service: "web"}); !slices.Equal(actual, expected) {
			t.Fatalf("search finds %v, expected %v", actual, expected)
		}
	}
}
