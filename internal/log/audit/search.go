package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/schema"
)

// A Query selects records. An empty field matches all.
type Query struct {
	// Each is a pattern of schema.MatchesService. Service may be an alias with its prefix.
	Service, Instance, Host string
	// Address, unless empty, is a selector of schema.MatchesAddress. Serials, unless empty, has the indexes of certificates.
	Address      string
	Serials      []int64
	Since, Until time.Time
	// AllOperations also selects the records that are not certificates.
	AllOperations bool
	// Operation is a lowercase name or a prefix followed by "*". It implies AllOperations.
	Operation string
	// Limit is the maximum number of records, at least 1.
	Limit int
}

// A SearchResult holds the newest matches of a Query.
type SearchResult struct {
	// Records is in descending order of index.
	Records []Record `json:"records"`
	// IsTruncated reports that older records match too.
	IsTruncated bool `json:"truncated"`
	// LogSize is the number of entries that the auditor had reached.
	LogSize int64 `json:"log_size"`
	// PartialBefore is an index before which matches may be missing, since the first release indexed those entries only by service and host.
	PartialBefore int64 `json:"partial_before,omitempty"`
	// SkippedBefore is an index before which matches may be missing, since entries were pruned before the auditor read them.
	SkippedBefore int64 `json:"skipped_before,omitempty"`
}

// Search reads the index in an Auditor's directory. It takes no lock, so the Auditor may be running.
func Search(ctx context.Context, directory string, query Query) (*SearchResult, error) {
	numbers, err := listSegments(directory)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(numbers) == 0 {
		err = fmt.Errorf("%s has no search index; run `septet audit` with it first: %w", directory, fs.ErrNotExist)
	}
	if err == nil {
		err = checkSegments(directory, numbers[len(numbers)-1]*segmentLength)
	}
	if err != nil {
		return nil, err
	}
	result := &SearchResult{Records: []Record{}}
	if query.needsRecordsWithoutService() {
		result.PartialBefore, err = findPartialEnd(directory, numbers)
		if err != nil {
			return nil, err
		}
	}
	for _, number := range slices.Backward(numbers) {
		isInSegment := func(serial int64) bool { return serial/segmentLength == number }
		if len(query.Serials) > 0 && !slices.ContainsFunc(query.Serials, isInSegment) && number != numbers[len(numbers)-1] { // The last has the size.
			continue
		}
		if err := errors.Join(query.searchSegment(directory, number, result), ctx.Err()); err != nil {
			return nil, err
		}
		result.IsTruncated = len(result.Records) > query.Limit
		if result.IsTruncated {
			result.Records = result.Records[:query.Limit]
			break
		}
	}
	if query.Operation != operationGap {
		if result.SkippedBefore, err = findSkippedEnd(ctx, directory, query.Since, result); err != nil {
			return nil, err
		}
	}
	for i := range result.Records {
		if record := &result.Records[i]; record.Signer == "" && record.ParseRequest() != nil {
			record.Signer = formatSignerKeys(record.ParseRequest())
		}
	}
	return result, nil
}

// findSkippedEnd returns the end of the last gap, or 0 if none may hide a record that belongs in result.
func findSkippedEnd(ctx context.Context, directory string, since time.Time, result *SearchResult) (int64, error) {
	gaps, err := Search(ctx, directory, Query{Operation: operationGap, Since: since, Limit: 1})
	if err != nil || len(gaps.Records) == 0 || result.IsTruncated && gaps.Records[0].Index < result.Records[len(result.Records)-1].Index {
		return 0, err
	}
	return gaps.Records[0].Index + 1, nil
}

func (q *Query) needsRecordsWithoutService() bool {
	return q.Service == "" && q.Host == "" && q.Instance == "" && q.Address == "" && (q.AllOperations || q.Operation != "") && q.Operation != operationGap && !isBatchOperation(q.Operation)
}

// findPartialEnd returns the index up to which the first release has written the segments with numbers, or 0. It left the
// bucket of the empty service empty, whose first record otherwise precedes that of every host.
func findPartialEnd(directory string, numbers []int64) (end int64, err error) {
	for _, number := range numbers {
		file, err := openSegment(directory, number)
		if err != nil {
			return 0, err
		}
		firstComplete := file.logSize
		err = file.scanBucket(getServiceBucket(""), nil, func(record *Record) {
			if record.Service == "" {
				firstComplete = min(firstComplete, record.Index)
			}
		})
		for bucket := bucketsPerField; bucket < bucketCount && err == nil && end < firstComplete; bucket++ {
			err = file.scanBucket(bucket, nil, func(record *Record) {
				if record.Index < firstComplete && record.RecordDetails == (RecordDetails{}) {
					end = firstComplete
				}
			})
		}
		if err := errors.Join(err, file.Close()); err != nil || firstComplete < file.logSize {
			return end, err
		}
	}
	return end, nil
}

func (q *Query) searchSegment(directory string, number int64, result *SearchResult) error {
	// The tail is opened first, so that the file reaches at least its start, even if the auditor replaces both meanwhile.
	tail, err := openTail(directory, number)
	if err != nil {
		return err
	}
	if tail != nil {
		defer tail.Close()
	}
	file, err := openSegment(directory, number)
	if err != nil {
		return err
	}
	defer file.Close()
	if tail != nil {
		if err := q.searchFile(tail, file.logSize, result); err != nil {
			return err
		}
	}
	return q.searchFile(file, 0, result)
}

// searchFile appends the matches from minIndex on to result.
func (q *Query) searchFile(file *segment, minIndex int64, result *SearchResult) error {
	first, end := q.selectBuckets()
	matches := make([][]Record, end-first)
	substring, _, _ := strings.Cut(cmp.Or(q.getCertifiedAddress(), q.Address, q.Host, q.Instance, q.Service), "*")
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range matches {
		group.Go(func() error {
			return file.scanBucket(first+i, []byte(substring), func(record *Record) {
				if record.Index >= minIndex && q.matches(record) {
					matches[i] = append(matches[i], *record)
				}
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	records := slices.Concat(matches...)
	slices.SortFunc(records, func(a, b Record) int { return cmp.Compare(b.Index, a.Index) })
	result.Records, result.LogSize = append(result.Records, records...), max(result.LogSize, file.logSize)
	return nil
}

// selectBuckets returns a range of buckets that holds each match exactly once.
func (q *Query) selectBuckets() (first, end int) {
	switch {
	case q.Host != "" && !strings.HasSuffix(q.Host, "*"):
		return getHostBucket(q.Host), getHostBucket(q.Host) + 1
	case q.Operation == "enroll" || q.Operation == "createtoken" || q.Operation == operationGap || isBatchOperation(q.Operation):
		return getServiceBucket(""), getServiceBucket("") + 1
	case q.Service == "" || strings.Contains(q.Service, "*") || strings.HasPrefix(q.Service, schema.AliasPrefix):
		return 0, bucketsPerField
	default:
		return getServiceBucket(q.Service), getServiceBucket(q.Service) + 1
	}
}

func (q *Query) matches(record *Record) bool {
	return (q.Service == "" || record.isCoveredBy(q.Service)) &&
		matchesFilter(q.Instance, record.Instance) && matchesFilter(q.Host, record.Host) &&
		q.matchesAddress(record) && (len(q.Serials) == 0 || slices.Contains(q.Serials, record.Index)) && q.matchesOperation(record) &&
		!record.Time.Before(q.Since) && (q.Until.IsZero() || record.Time.Before(q.Until))
}

// getCertifiedAddress returns the IP address of q.Address, or "" if that has a port, which no certificate names.
func (q *Query) getCertifiedAddress() string {
	if address, port, err := net.SplitHostPort(q.Address); err == nil && port == "" {
		return address
	}
	return ""
}

func (q *Query) matchesAddress(record *Record) bool {
	return q.Address == "" || schema.MatchesAddress(q.Address, record.Address) || record.hasAlias(schema.AliasPrefix+q.getCertifiedAddress())
}

func matchesFilter(pattern, value string) bool {
	return pattern == "" || value != "" && schema.MatchesService([]string{pattern}, value)
}

// ListOperations returns the values that the Operation of a Record can have.
func ListOperations() []string {
	names := slices.DeleteFunc(schema.ListOperationNames(), func(name string) bool { return name == "RenewEnrolment" || name == "KeyCeremony" }) // see buildRecord
	return append(names, operationGap, operationTimeShift)
}

// isBatchOperation reports whether the records with operation describe an effect of a batch, and not an entry.
func isBatchOperation(operation string) bool {
	return operation == operationTimeShift || operation == operationRevocation || operation == operationRetirement
}

func (q *Query) matchesOperation(record *Record) bool {
	operation := record.Operation
	if isBatchOperation(operation) {
		return q.Operation == operation
	}
	if operation == operationRevokeHostAndTokens && q.Operation == "revokehost" {
		return true
	}
	if q.Operation != "" {
		return schema.MatchesService([]string{q.Operation}, strings.ToLower(operation))
	}
	return q.AllOperations || q.Address != "" || operation == OperationIssue || len(q.Serials) > 0 && operation == operationRenewTransport
}
