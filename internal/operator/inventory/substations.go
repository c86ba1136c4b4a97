package inventory

import (
	"cmp"
	"fmt"
	"log/slog"
	"strings"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/table"
)

// ReadSubstations returns one fog node for each substation in the file at path,
// numbered in order of first appearance. A substation may appear in many rows
// that agree, so one file can list both meters and substations.
func ReadSubstations(path string) ([]provision.FogNode, error) {
	var nodes []provision.FogNode
	var rowNumbers []int
	indexByName, indexByAddress := map[string]int{}, map[string]int{}
	var hasFailureDomains bool
	err := readRows(path, substationFormat, func(row table.Row) error {
		hasFailureDomains = row.Has("failure_domain")
		node, err := parseSubstation(row)
		if err != nil {
			return err
		}
		if index, ok := indexByName[node.Name]; ok {
			if node.Node = uint32(index); node != nodes[index] {
				return fmt.Errorf("substation %q has another ip_address or failure_domain in row %d, or other settings",
					node.Name, rowNumbers[index])
			}
			return nil
		}
		addresses := []string{node.RPCAddress, node.MetricsAddress, "UDP " + node.MeterAddress.String()}
		for _, address := range addresses {
			if index, ok := indexByAddress[address]; ok {
				return fmt.Errorf("%s is in use by substation %q in row %d; a fog node uses its port and the next",
					address, nodes[index].Name, rowNumbers[index])
			}
		}
		index := len(nodes)
		node.Node = uint32(index)
		indexByName[node.Name] = index
		for _, address := range addresses {
			indexByAddress[address] = index
		}
		nodes, rowNumbers = append(nodes, node), append(rowNumbers, row.Number)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if !hasFailureDomains {
		slog.Warn("the file has no failure_domain column, so each substation is assumed to fail independently", "path",
			path)
	}
	return nodes, nil
}

func parseSubstation(row table.Row) (provision.FogNode, error) {
	action := row.Text("action")
	if action != "" && !strings.EqualFold(action, string(ActionAdd)) && !row.Has("meter") {
		return provision.FogNode{}, fmt.Errorf("action is %q, but every row of a substations file adds a fog node; "+
			"remove one with fogsum node drain", action)
	}
	node, err := provision.NewFogNode(row.Text("ip_address"))
	if err == nil {
		err = node.SetAddresses(row.Text("meter_address"), row.Text("metrics_address"))
	}
	if err == nil {
		node.Radio.HasNAT, err = parseNAT(row.Text("nat"))
	}
	node.Name, node.FailureDomain = getID(row, "substation"), getID(row, "failure_domain")
	if !row.Has("failure_domain") {
		node.FailureDomain = node.Name
	}
	// Two spellings of one domain would pass for independent domains.
	node.FailureDomain = strings.ToLower(node.FailureDomain)
	return node, cmp.Or(checkID("substation", node.Name), checkID("failure_domain", node.FailureDomain), err)
}

func parseNAT(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "yes", "y", "true", "1":
		return true, nil
	case "no", "n", "false", "0", "":
		return false, nil
	}
	return false, fmt.Errorf("nat is %q, expected yes or no", text)
}

// CheckNoSubstationSettings fails if the meters file at path has a setting that only the
// separate substations file can give.
func CheckNoSubstationSettings(path string) error {
	format := table.Format{Columns: append([]table.Column{meterColumn}, settingColumns...), Ignored: table.AnyHeader}
	return format.ReadFile(path, func(row table.Row) error {
		for _, column := range settingColumns {
			if row.Text(column.Name) != "" {
				return fmt.Errorf("%s: column %q has no effect beside --substations; move it to that file",
					path, row.GetHeader(column.Name))
			}
		}
		return nil
	})
}
