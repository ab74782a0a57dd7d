package tiny

// A generation may move between an amd64 and an arm64 machine, so both must round alike:
//
//   - Go may fuse x*y + z into one operation that rounds once, and on arm64 it does. A conversion
//     forbids that, so every product that feeds a sum goes through mul.
//   - math.Exp differs between architectures, so exp is built here. math.Sqrt is exact everywhere.
//   - Sums run in a fixed order, one position at a time.

import (
	"encoding/binary"
	"math"
)

// vector is one position's activation.
type vector = [width]float32

func mul(a, b float32) float32 { return float32(a * b) }

func dot(a, b []float32) (sum float32) {
	for i, x := range a {
		sum += mul(x, b[i])
	}
	return sum
}

// matrix holds rows back to back.
type matrix []float32

// addProduct adds m times x to dst.
func (m matrix) addProduct(dst, x []float32) {
	for row := range dst {
		dst[row] += dot(x, m[row*len(x):])
	}
}

// normalized scales x to a root mean square of 1.
func normalized(x vector) vector {
	const epsilon = 1e-5
	rms := float32(math.Sqrt(float64(mul(dot(x[:], x[:]), 1.0/width) + epsilon)))
	for i := range x {
		x[i] /= rms
	}
	return x
}

// exp returns e to the power of x, for x of 0 or less, to about five digits.
func exp(x float32) float32 {
	if !(x > -60) { // NaN too
		return 0
	}
	twos := int32(x / math.Ln2)
	rest := x - mul(float32(twos), math.Ln2)
	series := float32(1)
	for n := float32(8); n > 0; n-- {
		series = 1 + mul(series, rest/n)
	}
	return mul(series, math.Float32frombits(uint32(127+twos)<<23))
}

func floatAt(src []byte, i int) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(src[i*floatBytes:]))
}

func putFloats(dst []byte, x []float32) {
	for i, value := range x {
		binary.LittleEndian.PutUint32(dst[i*floatBytes:], math.Float32bits(value))
	}
}
