package rpc

import "fogsum.example/fogsum/internal/protocol/deployment"

// CopyInventoryIntervals is the number of intervals that a CopyInventory covers. An outcome can
// expire one retention after its interval, and its copy is kept for another.
const CopyInventoryIntervals = 2 * deployment.RetainedIntervals
