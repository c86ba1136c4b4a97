package dsmr

// A quantity, such as "1.8." for imported energy, has one register for each tariff, or one for their sum, or both.
// A meter may send any selection of them, so tariff registers count only if nothing shows that one is omitted.

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	obisCurrentTariff = "0-0:96.14.0"
	// maxTariff is the highest of IEC 62056-61. A register's reference ends in its tariff, or in 0 for the sum of all.
	maxTariff = 63
)

var (
	energyPattern         = regexp.MustCompile(`(?i)^(\d{1,12}(?:\.(\d+))?)\*(k?)Wh$`)
	reactiveEnergyPattern = regexp.MustCompile(`(?i)^(\d{1,12}(?:\.(\d+))?)\*(k?)varh$`)
	powerPattern          = regexp.MustCompile(`(?i)^(\d{1,12}(?:\.(\d+))?)\*(k?)W$`)
	reactivePowerPattern  = regexp.MustCompile(`(?i)^(\d{1,12}(?:\.(\d+))?)\*(k?)var$`)
)

// registerSet lists the value groups C of the references that make up one net energy. The first half is import.
type registerSet struct {
	groups                      []string
	energyPattern, powerPattern *regexp.Regexp
}

var (
	activeSet            = registerSet{[]string{"1", "2"}, energyPattern, powerPattern}
	reactiveDirectionSet = registerSet{[]string{"3", "4"}, reactiveEnergyPattern, reactivePowerPattern}
	reactiveQuadrantSet  = registerSet{[]string{"5", "6", "7", "8"}, reactiveEnergyPattern, reactivePowerPattern}
)

// Power is the instantaneous power that a telegram states. For reactive power, read var and varh.
type Power struct {
	ImportW, ExportW float64
	// ResolutionWh is the unit of the last digit of the registers that count this power.
	ResolutionWh float64
}

// registerValues are the registers of one registerSet.
type registerValues struct {
	importWh, exportWh []int64
	resolutionWh       float64
	// hasLoneTariff means that a quantity has one tariff's register, and no sum.
	hasLoneTariff bool
}

// channelObjects are the objects of a telegram, and the prefix of its electricity meter's references.
type channelObjects struct {
	objects
	channel string
}

// parseNumber returns the value of reference without the prefix k, and the unit of its last digit.
func (o channelObjects) parseNumber(reference string, pattern *regexp.Regexp) (value, resolution float64, ok bool) {
	match := pattern.FindStringSubmatch(o.getValue(o.channel + reference))
	if match == nil {
		return 0, 0, false
	}
	value, _ = strconv.ParseFloat(match[1], 64) // The pattern has checked the syntax.
	scale := math.Pow(1000, float64(len(match[3])))
	return value * scale, max(1, scale/math.Pow10(len(match[2]))), true
}

func formatRegister(group string, tariff int) string { return group + ".8." + strconv.Itoa(tariff) }

func (o channelObjects) hasRegister(group string, tariff int) bool {
	return o.objects[o.channel+formatRegister(group, tariff)] != nil
}

// listTariffs returns the tariffs for which one of groups has a register, in ascending order.
func (o channelObjects) listTariffs(groups ...string) (tariffs []int) {
	for tariff := 1; tariff <= maxTariff; tariff++ {
		if slices.ContainsFunc(groups, func(group string) bool { return o.hasRegister(group, tariff) }) {
			tariffs = append(tariffs, tariff)
		}
	}
	return tariffs
}

// checkTariffs fails unless the tariff registers of group, which is one of set, have all of its energy.
func (o channelObjects) checkTariffs(set registerSet, group string) error {
	expected := o.listTariffs(slices.Concat(activeSet.groups, set.groups)...)
	current, _ := strconv.Atoi(o.getValue(obisCurrentTariff)) // Some meters send a name, which gives 0.
	if current >= 1 && current <= maxTariff && !slices.Contains(expected, current) {
		expected = append(expected, current)
	}
	if len(expected) == 0 {
		expected = []int{1}
	}
	for _, tariff := range expected {
		if !o.hasRegister(group, tariff) {
			return fmt.Errorf("it has no register %s%s or %[1]s%[3]s, so the energy of a tariff is missing",
				o.channel, formatRegister(group, tariff), formatRegister(group, 0))
		}
	}
	// A meter that sends sums may have other tariffs than the only one that it names.
	if len(expected) == 1 && slices.ContainsFunc(slices.Concat(activeSet.groups, set.groups), func(other string) bool {
		return o.hasRegister(other, 0)
	}) {
		return fmt.Errorf("it has no register %s%s, and %[1]s%[3]s may be one of several tariffs",
			o.channel, formatRegister(group, 0), formatRegister(group, expected[0]))
	}
	return nil
}

// parseRegisters returns, for each quantity of set, the sum of all tariffs if there is one, and otherwise each tariff.
func (o channelObjects) parseRegisters(set registerSet) (values registerValues, err error) {
	for index, group := range set.groups {
		tariffs, hasSum := []int{0}, o.hasRegister(group, 0)
		if !hasSum {
			tariffs = o.listTariffs(group)
			values.hasLoneTariff = values.hasLoneTariff || len(tariffs) == 1
		}
		direction := []*[]int64{&values.importWh, &values.exportWh}[2*index/len(set.groups)]
		for _, tariff := range tariffs {
			reference := formatRegister(group, tariff)
			wh, resolutionWh, ok := o.parseNumber(reference, set.energyPattern)
			if !ok {
				return registerValues{}, fmt.Errorf("expected one %s with a number of kWh or Wh", o.channel+reference)
			}
			*direction = append(*direction, int64(math.Round(wh)))
			values.resolutionWh = max(values.resolutionWh, resolutionWh)
		}
		if !hasSum {
			if err := o.checkTariffs(set, group); err != nil {
				return registerValues{}, err
			}
		}
	}
	return values, nil
}

// parseReactiveRegisters returns the registers of the two directions, or else those of the four quadrants. A problem
// gives none, because it must not cost the telegram's active energy.
func (o channelObjects) parseReactiveRegisters() registerValues {
	directions, err := o.parseRegisters(reactiveDirectionSet)
	if err != nil || directions.hasLoneTariff {
		if quadrants, err := o.parseRegisters(reactiveQuadrantSet); err == nil {
			return quadrants
		}
	}
	return directions
}

// parsePower returns the power of the first of sets that has one, or nil. An omitted direction has none.
func (o channelObjects) parsePower(registers registerValues, sets ...registerSet) *Power {
	for _, set := range sets {
		power, isStated := &Power{ResolutionWh: registers.resolutionWh}, false
		for index, group := range set.groups {
			watts, _, ok := o.parseNumber(group+".7.0", set.powerPattern)
			*[]*float64{&power.ImportW, &power.ExportW}[2*index/len(set.groups)] += watts
			isStated = isStated || ok
		}
		if isStated && registers.importWh != nil {
			return power
		}
	}
	return nil
}

// findChannel returns the channel that has the registers.
func findChannel(o objects) channelObjects {
	for _, channel := range []string{"1-0:", "1-1:"} { // Swiss meters use the second.
		for reference := range o {
			if strings.HasPrefix(reference, channel+"1.8.") {
				return channelObjects{o, channel}
			}
		}
	}
	return channelObjects{o, "1-0:"}
}
