package export

import (
	"strconv"

	"fogsum.example/fogsum/client"
)

// supplyColumns are empty unless a meter of a provisional total has stated a loss of supply.
var supplyColumns = []column[client.Total]{
	{"no_supply_count", cellNumber, func(b []byte, t *client.Total) []byte {
		if t.NoSupplyCount == 0 {
			return b
		}
		return appendInteger(b, &t.NoSupplyCount)
	}},
	{"supply_outage", cellToken, func(b []byte, t *client.Total) []byte {
		if t.NoSupplyCount == 0 {
			return b
		}
		return strconv.AppendBool(b, t.SupplyOutage)
	}},
}
