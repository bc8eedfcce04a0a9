package thresholdrsa

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"errors"
	"fmt"
	"io"
	"math/big"
	"runtime"
	"sync"
)

// The search for a safe prime removes the multiples of each prime below sieveLimit from sieveLength candidates at a time.
const sieveLimit, sieveLength = 1 << 20, 1 << 16

// GenerateKey returns a key whose modulus is the product of two safe primes. It calls reportProgress, from one goroutine at a time,
// with the numbers of candidates tested and of primes found.
func GenerateKey(ctx context.Context, bitCount int, reportProgress func(candidateCount, primeCount int)) (*rsa.PrivateKey, error) {
	if err := CheckBitCount(bitCount); err != nil {
		return nil, err
	}
	search, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		workers        sync.WaitGroup
		mutex          sync.Mutex
		primes         []*big.Int
		candidateCount int
	)
	smallPrimes := listOddPrimes(sieveLimit)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for search.Err() == nil {
				prime, testCount := searchInterval(search, bitCount/2, smallPrimes)
				mutex.Lock()
				if candidateCount += testCount; prime != nil && len(primes) < 2 {
					primes = append(primes, prime)
				}
				if search.Err() == nil {
					reportProgress(candidateCount, len(primes))
				}
				if len(primes) == 2 {
					cancel()
				}
				mutex.Unlock()
			}
		})
	}
	if workers.Wait(); len(primes) < 2 {
		return nil, context.Cause(ctx)
	}
	return BuildKey(primes[0], primes[1])
}

func listOddPrimes(limit int) (primes []int64) {
	isComposite := make([]bool, limit)
	for number := 3; number < limit; number += 2 {
		if !isComposite[number] {
			primes = append(primes, int64(number))
			for multiple := 3 * number; multiple < limit; multiple += 2 * number {
				isComposite[multiple] = true
			}
		}
	}
	return primes
}

// searchInterval returns nil, or the first prime p = 2p'+1 after a random start for which p' is prime too. Its two highest bits are set.
func searchInterval(ctx context.Context, bitCount int, smallPrimes []int64) (prime *big.Int, testCount int) {
	encoded := make([]byte, bitCount/8)
	_, _ = rand.Read(encoded) // It never fails.
	encoded[0] |= 0xc0
	encoded[len(encoded)-1] |= 3
	start, remainder, isExcluded := toInteger(encoded), new(big.Int), make([]bool, sieveLength)
	for _, small := range smallPrimes {
		// Candidate i is start + 4i. Small divides p if that is 0 modulo small, and p' if it is 1.
		half, offset := (small+1)/2, remainder.Mod(start, big.NewInt(small)).Int64()
		for residue := range int64(2) {
			for i := (residue + small - offset) * half % small * half % small; i < sieveLength; i += small {
				isExcluded[i] = true
			}
		}
	}
	for i := int64(0); i < sieveLength && ctx.Err() == nil; i++ {
		if isExcluded[i] {
			continue
		}
		testCount++
		if candidate := new(big.Int).Add(start, big.NewInt(4*i)); candidate.BitLen() == bitCount && isSafePrime(candidate) {
			return candidate, testCount
		}
	}
	return nil, testCount
}

func isSafePrime(p *big.Int) bool {
	half := new(big.Int).Rsh(p, 1)
	return p.ProbablyPrime(0) && half.ProbablyPrime(20) && p.ProbablyPrime(20)
}

// BuildKey returns the key of two distinct safe primes.
func BuildKey(p, q *big.Int) (*rsa.PrivateKey, error) {
	if p.Cmp(q) == 0 || !isSafePrime(p) || !isSafePrime(q) {
		return nil, errors.New("the factors are not two distinct safe primes")
	}
	key := &rsa.PrivateKey{PublicKey: rsa.PublicKey{N: new(big.Int).Mul(p, q), E: PublicExponent}, Primes: []*big.Int{p, q}}
	key.D = new(big.Int).ModInverse(big.NewInt(PublicExponent), new(big.Int).Lsh(computeOrder(key), 1))
	key.Precompute()
	return key, key.Validate()
}

// computeOrder returns m = p'q', the order of the group of squares.
func computeOrder(key *rsa.PrivateKey) *big.Int {
	return new(big.Int).Mul(new(big.Int).Rsh(key.Primes[0], 1), new(big.Int).Rsh(key.Primes[1], 1))
}

// Deal splits a result of GenerateKey. The holder at index i-1 gets the key share s_i.
func Deal(random io.Reader, key *rsa.PrivateKey, threshold, holderCount int) (public PublicKey, keyShares [][]byte, err error) {
	toBytes := func(value *big.Int) []byte { return value.FillBytes(make([]byte, key.Size())) }
	order := computeOrder(key)
	// f(0) = d, with de = 1 modulo m. The other coefficients are uniform below m.
	coefficients := []*big.Int{new(big.Int).ModInverse(big.NewInt(PublicExponent), order)}
	for len(coefficients) < threshold {
		coefficient, err := rand.Int(random, order)
		if err != nil {
			return public, nil, fmt.Errorf("draw a coefficient: %w", err)
		}
		coefficients = append(coefficients, coefficient)
	}
	// v is a random square, which generates the group of squares with overwhelming probability.
	base, err := rand.Int(random, key.N)
	if err != nil {
		return public, nil, fmt.Errorf("draw the base: %w", err)
	}
	base.Exp(base, big.NewInt(2), key.N)
	public = PublicKey{Modulus: toBytes(key.N), Base: toBytes(base), Threshold: threshold}
	for i := range int64(holderCount) {
		// s_i = f(i) modulo m, and v_i = v^s_i.
		share := new(big.Int)
		for degree := threshold - 1; degree >= 0; degree-- {
			share.Mod(share.Add(share.Mul(share, big.NewInt(i+1)), coefficients[degree]), order)
		}
		keyShares, public.VerificationKeys = append(keyShares, toBytes(share)), append(public.VerificationKeys, toBytes(new(big.Int).Exp(base, share, key.N)))
	}
	_, err = NewGroup(public)
	return public, keyShares, err
}
