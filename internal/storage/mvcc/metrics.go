package mvcc

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

// Metrics shows the storage engine's figures to Prometheus.
type Metrics func() Stats

// Describe implements prometheus.Collector.
func (read Metrics) Describe(out chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(read, out)
}

// Collect implements prometheus.Collector.
func (read Metrics) Collect(out chan<- prometheus.Metric) {
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	// label is a name and a value, or nothing.
	add := func(kind prometheus.ValueType, name, help string, value float64, label ...string) {
		half := len(label) / 2
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("ebb_engine_"+name, help, label[:half], nil), kind, value, label[half:]...)
	}
	s := read()
	add(counter, "reads_total", "Reads of the engine's files, those that the kernel had cached included.", float64(s.Reads))
	add(counter, "read_bytes_total", "Bytes of those reads.", float64(s.ReadBytes))
	add(counter, "read_seconds_total", "Time taken by those reads.", s.ReadTime.Seconds())
	add(counter, "cache_hits_total", "Blocks found in the engine's cache.", float64(s.CacheHits))
	add(counter, "cache_misses_total", "Blocks not found there.", float64(s.CacheMisses))
	add(gauge, "cache_bytes", "Size of the blocks in the engine's cache.", float64(s.CacheBytes))
	const written = "Bytes written to the engine's files."
	add(counter, "written_bytes_total", written, float64(s.FlushedBytes), "by", "flush")
	add(counter, "written_bytes_total", written, float64(s.CompactedBytes), "by", "compaction")
	add(counter, "written_bytes_total", written, float64(s.IngestedBytes), "by", "snapshot")
	add(counter, "compactions_total", "Compactions finished.", float64(s.Compactions))
	add(counter, "compaction_read_bytes_total", "Bytes that they read.", float64(s.CompactionReadBytes))
	add(gauge, "compaction_debt_bytes", "Estimate of what must be compacted to bring every level to its size.", float64(s.CompactionDebt))
	add(gauge, "garbage_bytes", "Estimate of the deleted data that compactions have yet to free.", float64(s.GarbageBytes))
	add(gauge, "sublevels", "Tables that overlap in level 0. Writes are slowed from 12, and refused at 24.", float64(s.Sublevels))
	add(gauge, "blob_bytes", "Size of the files that hold large values.", float64(s.BlobBytes))
	for i, l := range s.Levels {
		add(gauge, "level_bytes", "Size of each level's tables.", float64(l.Bytes), "level", strconv.Itoa(i))
		add(gauge, "level_tables", "Tables in each level.", float64(l.Tables), "level", strconv.Itoa(i))
	}
}
