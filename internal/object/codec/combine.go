package codec

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/minio/crc64nvme"

	"skerry/internal/object/s3error"
)

// getPolynomial returns the bit-reversed generator polynomial of a CRC algorithm, or 0 for another one.
func (a ChecksumAlgorithm) getPolynomial() uint64 {
	return [...]uint64{0, crc32.IEEE, crc32.Castagnoli, crc64nvme.NVME, 0, 0}[a]
}

// IsCRC reports whether the checksums of parts determine the checksum of their concatenation.
func (a ChecksumAlgorithm) IsCRC() bool { return a.getPolynomial() != 0 }

// CombineChecksums returns the checksum of a multipart object from its parts' checksums of algorithm.
func CombineChecksums(algorithm ChecksumAlgorithm, checksumType ChecksumType, parts []Part) Checksum {
	switch checksumType {
	case ChecksumComposite:
		digest := algorithm.NewHash()
		for _, part := range parts {
			digest.Write(part.Checksum.Value)
		}
		return Checksum{Algorithm: algorithm, Value: digest.Sum(nil), PartCount: len(parts)}
	case ChecksumFullObject:
		return Checksum{Algorithm: algorithm, Value: combineCRCs(algorithm, parts)}
	default:
		return Checksum{}
	}
}

// combineCRCs uses crc(A‖B) = crc(A)·x^(8·len(B)) + crc(B), modulo the generator polynomial.
func combineCRCs(algorithm ChecksumAlgorithm, parts []Part) []byte {
	size := algorithm.digestSize()
	ring := polynomialRing{modulus: algorithm.getPolynomial(), one: 1 << (8*size - 1)}
	var crc uint64
	var padded [8]byte
	for _, part := range parts {
		copy(padded[len(padded)-size:], part.Checksum.Value)
		crc = ring.shiftBytes(crc, part.Size) ^ binary.BigEndian.Uint64(padded[:])
	}
	return binary.BigEndian.AppendUint64(nil, crc)[len(padded)-size:]
}

// polynomialRing is arithmetic on bit-reversed polynomials over GF(2): the bit
// of one is x^0 and the least significant bit is the highest power.
type polynomialRing struct{ modulus, one uint64 }

func (r polynomialRing) multiply(a, b uint64) uint64 {
	var product uint64
	for bit := r.one; bit != 0; bit >>= 1 {
		if a&bit != 0 {
			product ^= b
		}
		b = b>>1 ^ r.modulus&-(b&1)
	}
	return product
}

// shiftBytes returns value·x^(8·byteCount).
func (r polynomialRing) shiftBytes(value uint64, byteCount int64) uint64 {
	for power := r.one >> 8; byteCount > 0; byteCount >>= 1 {
		if byteCount&1 != 0 {
			value = r.multiply(value, power)
		}
		power = r.multiply(power, power)
	}
	return value
}

// ResolveChecksumType applies the default type of algorithm and rejects combinations that S3 does not define.
func ResolveChecksumType(algorithm ChecksumAlgorithm, requested ChecksumType) (ChecksumType, error) {
	switch {
	case algorithm == ChecksumNone && requested == "":
		return "", nil
	case algorithm != ChecksumNone && algorithm != ChecksumCRC64NVME && (requested == "" || requested == ChecksumComposite):
		return ChecksumComposite, nil
	case algorithm.IsCRC() && (requested == "" || requested == ChecksumFullObject):
		return ChecksumFullObject, nil
	default:
		return "", fmt.Errorf("%w: checksum type %q is not defined for algorithm %q", s3error.ErrInvalidRequest, requested, algorithm)
	}
}
