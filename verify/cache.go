package verify

import (
	"sync"

	"github.com/lomafreight/septet/schema"
)

// cacheGenerationSize is the number of results after which the older generation is dropped.
const cacheGenerationSize = 1024

// A signatureCache keeps the results of recent head checks, since all receipts of a batch carry
// the same head. Concurrent checks of one head run once.
type signatureCache struct {
	mutex             sync.Mutex
	current, previous map[schema.Hash]*cachedResult
}

type cachedResult struct {
	once sync.Once
	err  error
}

// check returns the result of verify, which must depend only on what key is the hash of.
func (c *signatureCache) check(key schema.Hash, verify func() error) error {
	result := c.getResult(key)
	result.once.Do(func() { result.err = verify() })
	return result.err
}

func (c *signatureCache) getResult(key schema.Hash) *cachedResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if result := c.current[key]; result != nil {
		return result
	}
	result := c.previous[key]
	if result == nil {
		result = new(cachedResult)
	}
	if c.current == nil || len(c.current) >= cacheGenerationSize {
		c.current, c.previous = make(map[schema.Hash]*cachedResult), c.current
	}
	c.current[key] = result
	return result
}
