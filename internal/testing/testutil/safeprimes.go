package testutil

import "math/big"

// GetSafePrimes returns the factors of an RSA key of 2,048 bits for tests.
func GetSafePrimes() (p, q *big.Int) {
	p, _ = new(big.Int).SetString("f1c6b8e9642820a2085d5a107999dcd79ae9e00b300f62f2841ca125e978ebfcb0b9eea8fc8d6ec7fb208451b89bcc2c309dbe958b25a2cea1dcc8bdf165c5d0"+
		"31f716f0f1397fe0fce1c2dfc02463516138d41e95abb2e8e87782c428eb68bae0881fc517e7d2032ba80a2a3a16827ca86d5d7b40a62e1d87f41eece7b3b23b", 16)
	q, _ = new(big.Int).SetString("f8d04be9e9323c685a1808a43b27406f22ceaef5f8d7994f5496dab2d4ccd8df0b3df36dd325f950008bee151a8995821e24802aa42f7f00fa9725ca873fc3c1"+
		"89f7adfb28760c520e6cb3dd1abcae76103d6de9aa4ae4e5317129536912ac4d07d8dcd2ab4fc3ef1255033c52961041a7550e6cba468e1a7f612b8a5a71d917", 16)
	return p, q
}
