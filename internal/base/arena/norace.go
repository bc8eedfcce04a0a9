//go:build !race

package arena

const isRaceBuild = false

func releaseReads() {}
func acquireReads() {}
