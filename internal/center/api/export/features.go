package export

// The previous release's verify, and a database with a fixed schema, refuse a column that they do not know. So JSON
// Lines and Parquet have the columns of a feature only if it is in use.

import (
	"slices"

	"fogsum.example/fogsum/client"
)

// FeatureSupply is an element of Options.Features if a total has a statement of a loss of supply.
const FeatureSupply = "supply"

// findFeature returns the feature to which a column of totals belongs, or "".
func findFeature(name string) string {
	switch {
	case isSubtotalColumn(name):
		return client.FeatureSubtotals
	case isReactiveColumn(name):
		return client.FeatureReactive
	case slices.ContainsFunc(supplyColumns, func(c column[client.Total]) bool { return c.name == name }):
		return FeatureSupply
	}
	return ""
}

// isColumnInUse reports whether totals with features have the column name.
func isColumnInUse(features []string, name string) bool {
	feature := findFeature(name)
	return feature == "" || slices.Contains(features, feature)
}

// appendFeatures adds those of total that features lacks.
func appendFeatures(features []string, total *client.Total) []string {
	add := func(feature string, isUsed bool) {
		if isUsed && !slices.Contains(features, feature) {
			features = append(features, feature)
		}
	}
	add(client.FeatureSubtotals, len(total.Subtotals) > 0)
	add(client.FeatureReactive, total.TotalVarh != nil)
	add(FeatureSupply, total.NoSupplyCount > 0)
	return features
}
