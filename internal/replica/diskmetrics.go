package replica

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
)

// registerDiskMetrics adds the size and free space of the file system of directory. Both are NaN if it cannot be read.
func registerDiskMetrics(registry *prometheus.Registry, directory string) {
	registerGauge := func(name, help string, countBlocks func(*unix.Statfs_t) uint64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 {
			var fileSystem unix.Statfs_t
			err := unix.Statfs(directory, &fileSystem)
			if err != nil {
				return math.NaN()
			}
			return float64(countBlocks(&fileSystem)) * float64(fileSystem.Bsize)
		}))
	}
	registerGauge("disk_size_bytes", "Size of the file system of the data directory.", func(s *unix.Statfs_t) uint64 { return s.Blocks })
	registerGauge("disk_free_bytes", "Space that the data directory can still use.", func(s *unix.Statfs_t) uint64 { return s.Bavail })
}
