package keystore

// PeakLogSizeFileName is the file of a SizeMark that is never lowered: the largest size of a log that the replica has lost.
const PeakLogSizeFileName = "peak-log-size"
