package placement

import (
	"cmp"
	"slices"

	"github.com/RaduBerinde/btreemap"
)

// Fleet indexes the nodes by load, so that a choice takes logarithmic time.
type Fleet struct {
	nodes map[uint32]*loadedNode
	// domains holds the nodes of each failure domain that are not excluded, and firstNodes the first of each.
	domains    map[string]*nodeSet
	firstNodes *nodeSet
}

type loadedNode struct {
	Node
	// index orders the nodes of equal load.
	index, load int
}

type nodeSet = btreemap.BTreeMap[*loadedNode, struct{}]

func compareLoads(a, b *loadedNode) int { return cmp.Or(a.load-b.load, a.index-b.index) }

func newNodeSet() *nodeSet {
	const degree = 8
	return btreemap.New[*loadedNode, struct{}](degree, compareLoads)
}

// NewFleet returns nodes without load.
func NewFleet(nodes []Node) *Fleet {
	f := &Fleet{nodes: map[uint32]*loadedNode{}, domains: map[string]*nodeSet{}, firstNodes: newNodeSet()}
	for index, node := range nodes {
		f.nodes[node.Number] = &loadedNode{Node: node, index: index}
		if !node.IsExcluded && f.domains[node.FailureDomain] == nil {
			f.domains[node.FailureDomain] = newNodeSet()
		}
		f.AddLoad(node.Number, 0)
	}
	return f
}

// AddLoad adds meterCount, which may be negative, to the load of a node of f.
func (f *Fleet) AddLoad(number uint32, meterCount int) {
	node := f.nodes[number]
	if node.IsExcluded {
		return
	}
	domain := f.domains[node.FailureDomain]
	if first, _, found := domain.Min(); found {
		f.firstNodes.Delete(first)
	}
	domain.Delete(node)
	node.load += meterCount
	domain.ReplaceOrInsert(node, struct{}{})
	first, _, _ := domain.Min()
	f.firstNodes.ReplaceOrInsert(first, struct{}{})
}

// Request describes one missing replica. All its numbers are those of nodes of the Fleet.
type Request struct {
	// Replicas are the other replicas of the group.
	Replicas []uint32
	// Failed are the nodes that the group has lost. Their failure domains count half as much as those of Replicas.
	Failed []uint32
	// Preferred nodes are chosen before less loaded ones, unless those have a less used failure domain.
	Preferred []uint32
	// MaxLoad is the highest load that the chosen node may have so far.
	MaxLoad int
}

// ChooseNode returns the least loaded node in the least used failure domain.
func (f *Fleet) ChooseNode(request Request) (number uint32, found bool) {
	weights := map[string]int{}
	for _, node := range request.Failed {
		weights[f.nodes[node].FailureDomain] = 1
	}
	for _, node := range request.Replicas {
		weights[f.nodes[node].FailureDomain] += 2
	}
	isEligible := func(node *loadedNode) bool {
		return !node.IsExcluded && node.load <= request.MaxLoad && !slices.Contains(request.Replicas, node.Number)
	}
	var best *loadedNode
	// Each iteration but the last has a domain of weights.
	for first := range f.firstNodes.Ascend(btreemap.Min[*loadedNode](), btreemap.Max[*loadedNode]()) {
		weight, node := weights[first.FailureDomain], findOtherNode(f.domains[first.FailureDomain], request.Replicas)
		if node != nil && isEligible(node) &&
			(best == nil || cmp.Or(weight-weights[best.FailureDomain], compareLoads(node, best)) < 0) {
			best = node
		}
		if weight == 0 {
			break
		}
	}
	if best == nil {
		return 0, false
	}
	for _, number := range request.Preferred {
		if node := f.nodes[number]; isEligible(node) && weights[node.FailureDomain] <= weights[best.FailureDomain] {
			return number, true
		}
	}
	return best.Number, true
}

// findOtherNode returns the first node of domain that is not in replicas, or nil.
func findOtherNode(domain *nodeSet, replicas []uint32) *loadedNode {
	for node := range domain.Ascend(btreemap.Min[*loadedNode](), btreemap.Max[*loadedNode]()) {
		if !slices.Contains(replicas, node.Number) {
			return node
		}
	}
	return nil
}
