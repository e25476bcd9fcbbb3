//go:build !amd64

package aesctr

// New returns the fastest Cipher that the processor supports.
func New(key [KeySize]byte) Cipher { return newPortableCipher(key) }
