//go:build !race

package sim

// HasRaceDetector lets tests run fewer scenarios. The simulator has one thread, so the detector finds
// nothing in it and only makes it slower.
const HasRaceDetector = false
