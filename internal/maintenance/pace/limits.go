package pace

import (
	"fmt"
	"math"
)

// Limits bounds the duty cycle. Equal values turn latency feedback off.
type Limits struct {
	// MinDutyCycle is the share of time that workers get under any load.
	MinDutyCycle float64 `json:"min_duty_cycle"`
	// MaxDutyCycle is the share of time that workers get without client load.
	MaxDutyCycle float64 `json:"max_duty_cycle"`
}

// DefaultLimits returns the limits of a new Pacer.
func DefaultLimits() Limits {
	return Limits{MinDutyCycle: 0.1, MaxDutyCycle: 1}
}

// Validate rejects limits that would stop healing or are out of order.
func (l Limits) Validate() error {
	if l.MinDutyCycle >= 0.01 && l.MinDutyCycle <= l.MaxDutyCycle && l.MaxDutyCycle <= 1 {
		return nil
	}
	return fmt.Errorf("duty cycle limits min=%v, max=%v: expected 0.01 <= min <= max <= 1",
		l.MinDutyCycle, l.MaxDutyCycle)
}

// ComputeHealingScale returns the factor for the turns of healing on a hard disk, whose scheduler limits
// a rebuild at any floor from the default on. See journal/rebuild-headroom.md.
func (l Limits) ComputeHealingScale() float64 {
	return math.Sqrt(l.MinDutyCycle / DefaultLimits().MinDutyCycle)
}

// clamp returns the nearest duty cycle within l.
func (l Limits) clamp(dutyCycle float64) float64 {
	return min(max(dutyCycle, l.MinDutyCycle), l.MaxDutyCycle)
}
