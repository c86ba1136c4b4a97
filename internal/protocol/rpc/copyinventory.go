package rpc

// CountInventoryIntervals returns the number of intervals that a CopyInventory covers, with a retention of
// retainedCount intervals. An outcome can expire one retention after its interval, and its copy is kept for another.
func CountInventoryIntervals(retainedCount uint32) uint32 { return 2 * retainedCount }
