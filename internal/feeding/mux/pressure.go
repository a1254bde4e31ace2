package mux

import (
	"math"
	"time"
)

// Pressure says how badly some connections need their budget.
type Pressure struct {
	// Age is that of the stalest frontier that their serving receivers have been promised. It is at least the target while one has been promised none.
	// The ages of a model with a shorter target count that many times over.
	Age time.Duration
	// LayerBytes of dense layers are waiting. They need LayerRate bytes a second to meet the target, which is +Inf once they cannot.
	LayerBytes int64
	LayerRate  float64
	// Need and CatchingUp are for package precedence. The serving receivers need so many bytes a second, and there may be others.
	Need       float64
	CatchingUp bool
}

// Plus returns the pressure of two sets of connections together.
func (p Pressure) Plus(other Pressure) Pressure {
	return Pressure{
		Age: max(p.Age, other.Age), LayerBytes: p.LayerBytes + other.LayerBytes, LayerRate: p.LayerRate + other.LayerRate,
		Need: p.Need + other.Need, CatchingUp: p.CatchingUp || other.CatchingUp,
	}
}

// Pressure returns the connection's.
func (c *Conn) Pressure(now time.Duration) (pressure Pressure) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, stream := range c.streams {
		age := c.options.Target
		if stream.hasPromised {
			age = time.Duration(float64(now-stream.promisedAsOf) * max(1, c.options.Target.Seconds()/stream.target.Seconds()))
		}
		if stream.catchingUp {
			pressure.CatchingUp = true
		} else {
			pressure.Age = max(pressure.Age, age)
			pressure.Need += stream.need(now)
		}
		if !stream.waiting[LayerLane] {
			continue
		}
		due := stream.demand[LayerLane].Target
		pressure.LayerBytes += due.Bytes
		pressure.LayerRate += due.Rate(now, math.Inf(1))
	}
	return pressure
}
