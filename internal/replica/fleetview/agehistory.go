package fleetview

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

const (
	// ageResolution is the least time between two samples. When there are maxAgeSamples, the older half loses every second one.
	ageResolution = time.Second
	maxAgeSamples = 1 << 16
	// An entry is dated to within 1/agePrecision of its distance from the present.
	agePrecision = 32
	// One scan makes at most maxLogReads reads of up to logReadLength entries to date them, and leaves the rest to the next.
	maxLogReads, logReadLength = 512, 256
)

// An ageSample says that no entry of the log with logSize has a later age.
type ageSample struct {
	logSize int64
	age     time.Duration
}

// An ageHistory dates the entries of the log, since the state has a certificate's end and not its lifetime. It is in the order of logSize.
type ageHistory []ageSample

func (h ageHistory) addSample(added ageSample) ageHistory {
	for len(h) > 0 { // A recovery can shorten the log.
		if last := h[len(h)-1]; last.logSize < added.logSize && last.age/ageResolution != added.age/ageResolution {
			break
		}
		h = h[:len(h)-1]
	}
	if len(h) >= maxAgeSamples {
		for index := range maxAgeSamples / 4 {
			h[index] = h[2*index+1]
		}
		h = slices.Delete(h, maxAgeSamples/4, maxAgeSamples/2)
	}
	return append(h, added)
}

func (h ageHistory) getMaxAge(index int64) time.Duration {
	position, _ := slices.BinarySearchFunc(h, index+1, func(sample ageSample, logSize int64) int { return cmp.Compare(sample.logSize, logSize) })
	if position == len(h) {
		return math.MaxInt64
	}
	return h[position].age
}

// findGap returns the last sample with a logSize up to maxSize and an age from minAge that dates its entries too coarsely, and
// the logSize of its predecessor. It returns a zero sample if there is none.
func (h ageHistory) findGap(maxSize int64, minAge time.Duration) (start int64, end ageSample) {
	for position, end := range slices.Backward(h) {
		var previous ageSample
		if end.age < minAge {
			break
		} else if position > 0 {
			previous = h[position-1]
		}
		if end.logSize <= maxSize && end.logSize-previous.logSize > 1 && end.age-previous.age > 2*ageResolution+(h[len(h)-1].age-end.age)/agePrecision {
			return previous.logSize, end
		}
	}
	return 0, ageSample{}
}

// A Log is safe for concurrent use.
type Log interface {
	// ReadEntries returns a prefix of the entries in [start, end), or an error if it lacks one.
	ReadEntries(start, end int64, maxBytes int) ([][]byte, error)
}

// fillAgeGaps bisects, from the seals in the log, the ranges after minAge that the replica has not seen commit.
func (r *Recorder) fillAgeGaps(minAge time.Duration) {
	maxSize, readCount := int64(math.MaxInt64), 0
	for readCount < maxLogReads {
		r.mutex.Lock()
		start, end := r.ages.findGap(maxSize, minAge)
		r.mutex.Unlock()
		if end.logSize == 0 {
			return
		}
		middle, err := ageSample{logSize: start}, errNoSample
		for err != nil && end.logSize-middle.logSize > 1 { // A replica may lack the older entries.
			middle.logSize += (end.logSize - middle.logSize) / 2
			middle.age, err = r.readAge(middle.logSize-1, end, &readCount)
		}
		r.mutex.Lock()
		if position := slices.Index(r.ages, end); err == nil && position >= 0 && (position == 0 || r.ages[position-1].logSize < middle.logSize) {
			r.ages, maxSize = slices.Insert(r.ages, position, middle), end.logSize
		} else {
			maxSize = start
		}
		r.mutex.Unlock()
	}
}

var errNoSample = errors.New("no entry has been read")

// readAge returns the age of the first seal from index, which precedes end.
func (r *Recorder) readAge(index int64, end ageSample, readCount *int) (time.Duration, error) {
	for index < end.logSize {
		*readCount++
		entries, err := r.Log.ReadEntries(index, min(index+logReadLength, end.logSize), math.MaxInt)
		if err != nil {
			return 0, err
		}
		if position := slices.IndexFunc(entries, schema.IsSeal); position >= 0 {
			entry, err := schema.ParseEntry(entries[position])
			if err != nil {
				return 0, err
			}
			return entry.(*schema.Seal).Age, nil
		}
		index += int64(len(entries))
	}
	return end.age, nil
}
