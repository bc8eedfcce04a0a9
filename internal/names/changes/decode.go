package changes

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/lomafreight/septet/schema"
)

var errMalformed = errors.New("changes are malformed or do not match the held endpoints")

// A Result is the new contents of the selector at Index.
type Result struct {
	Index     int
	Endpoints []schema.Endpoint
	// IsComplete is false if Endpoints is a sample.
	IsComplete bool
}

// Decode returns the results that differ from the held ones, of which there are selectorCount.
func Decode(input []byte, selectorCount int, getHeld func(index int) (service string, endpoints []schema.Endpoint)) (results []Result, err error) {
	d := decoder{input: input}
	for len(d.input) > 0 {
		index, header := d.readCount(), d.readCount()
		if d.isMalformed || index >= selectorCount || len(results) > 0 && index <= results[len(results)-1].Index {
			return nil, errMalformed
		}
		service, held := getHeld(index)
		results = append(results, Result{index, d.applyEdits(service, held, header/2), header%2 == 1})
	}
	if d.isMalformed {
		return nil, errMalformed
	}
	return results, nil
}

type decoder struct {
	input       []byte
	isMalformed bool
}

func (d *decoder) applyEdits(service string, held []schema.Endpoint, endpointCount int) []schema.Endpoint {
	if !d.require(endpointCount <= len(held)+len(d.input)) {
		return nil
	}
	endpoints := make([]schema.Endpoint, 0, endpointCount)
	for len(endpoints) < endpointCount && !d.isMalformed {
		count := d.readCount()
		if count == 0 {
			endpoints = append(endpoints, d.readEndpoint(service))
			continue
		}
		index := d.readCount()
		if d.require(count <= len(held)-index && count <= endpointCount-len(endpoints)) {
			endpoints = append(endpoints, held[index:index+count]...)
		}
	}
	return endpoints
}

func (d *decoder) readCount() int {
	count, width := binary.Uvarint(d.input)
	if !d.require(width > 0 && count <= math.MaxInt32) {
		return 0
	}
	d.input = d.input[width:]
	return int(count)
}

func (d *decoder) readString() (value []byte) {
	if d.require(len(d.input) > 0 && int(d.input[0]) < len(d.input)) {
		end := 1 + int(d.input[0])
		value, d.input = d.input[1:end], d.input[end:]
	}
	return value
}

// require ends decoding unless condition holds, and returns condition.
func (d *decoder) require(condition bool) bool {
	if !condition {
		d.input, d.isMalformed = nil, true
	}
	return condition
}
