package priority

import (
	"math"
	"time"
)

type scheduler struct {
	planner  *Planner
	now      tick
	rows     paged[waiting]
	byAge    deadlines
	byTurn   wheel
	overdue  int
	reads    meter
	lastRead tick
	forecast forecast
	scales   []scale

	lastPop, planned, steered tick
	price, wait, lag, pops    float32
	share, credit             float32

	oracle func(Ref) (w, r float32)
}

type scale struct{ step, cycles, drift float32 }

type waiting struct {
	Ref
	born   uint32
	bytes  uint32
	drift  float32
	cohort cohortID
	step   uint8
	isNew  bool
}

const (
	turns        = 1024
	heatLevels   = 128
	dormantAfter = ticksInTarget / 10
)

var (
	horizon   = tick(tune("horizon", 0.25) * ticksInTarget)
	driftPart = tune("drift", 0.42)
	indexKind = tune("index", 0)
	estimator = tune("estimator", 0)
	useStep   = tune("step", 1)
	stepWidth = tune("stepwidth", 1.4)
	steerTime = tune("steer", 0.0125)
	rampFrom  = tune("ramp", 0.33)
	reserve   = tune("reserve", 0.125)
	recovery  = tune("recovery", 2)
	fine      = tune("fine", 4)
	bySize    = tune("bysize", 1)
	relative  = tune("relative", 0)
	lapse     = tune("lapse", 0.97)
	lagAim    = tune("lagaim", 0)
	growth    = tune("growth", 11)
	areaPart  = tune("area", 0.5)
)

func newScheduler(p *Planner) *scheduler {
	q := &scheduler{planner: p, byAge: newDeadlines(), lastPop: longAgo, lastRead: longAgo, planned: longAgo}
	q.forecast.updated = longAgo
	q.byTurn = newWheel(turns)
	q.byTurn.lists = newLists(turns + 1 + heatLevels)
	return q
}

func (q *scheduler) born(row *waiting) tick { return q.now - tick(uint32(q.now)-row.born) }

func log2(x float32) float32 { return float32(math.Float32bits(x))/(1<<23) - 127 }
func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }

func (q *scheduler) Put(now time.Duration, ticket Ticket, item Item) {
	q.now = max(q.now, q.planner.tick(now))
	row := q.rows.at(uint32(ticket))
	born := min(q.now, max(q.planner.tick(item.Born), q.now-1<<30))
	bytes := uint32(max(1, item.Bytes))
	distance := within(item.Distance, 0, 1e12)
	for int(item.Table) >= len(q.scales) {
		q.scales = append(q.scales, scale{})
	}
	if !q.byTurn.holds(ticket) {
		*row = waiting{Ref: item.Ref, born: uint32(born), bytes: bytes, drift: distance, cohort: noCohort, step: steps / 2, isNew: item.New}
		if s := &q.scales[item.Table]; distance > 0 && !item.New && useStep > 0 {
			size := log2(distance)
			if s.step == 0 {
				s.step = size
			}
			s.step += (size - s.step) / 1024
			row.step = uint8(within((size-s.step)/stepWidth+tune0, 0, steps-1))
		}
		q.byAge.add(ticket, born, bytes)
	} else {
		if item.HasBase {
			row.drift = distance
		} else {
			row.drift += distance
		}
		if row.cohort != noCohort {
			q.forecast.cohorts[row.cohort].writes.events++
		}
		if !q.byAge.wheel.holds(ticket) {
			row.bytes = bytes
			q.shelve(ticket, row)
			return
		}
		if was := q.born(row); born < was {
			q.byAge.remove(ticket, was, row.bytes)
			q.byAge.add(ticket, born, bytes)
			row.born = uint32(born)
		} else {
			q.byAge.resize(was, int64(bytes)-int64(row.bytes))
		}
		row.bytes = bytes
	}
	if q.now-q.lastPop > dormantAfter {
		if !q.byTurn.holds(ticket) {
			q.byTurn.add(ticket, int64(q.now))
		}
		return
	}
	q.file(ticket, q.turn(row, q.rates(row)))
}

var tune0 = tune("stepmid", 2)

func (q *scheduler) file(ticket Ticket, turn tick) {
	q.byTurn.remove(ticket)
	q.byTurn.add(ticket, int64(min(max(turn, q.now), q.now+horizon)))
}

func (q *scheduler) shelve(ticket Ticket, row *waiting) {
	writes := q.planner.writes.rate(q.now, row.Ref)
	if forecast := q.rates(row); recovery == 2 {
		writes = forecast.writes
	} else if recovery == 3 {
		writes += priorCount / q.planner.writes.history(q.now)
	}
	q.byTurn.remove(ticket)
	q.byTurn.push(turns+1+int(within(fine*(log2(writes)-bySize*(log2(float32(row.bytes))-8)+12), 0, heatLevels-1)), ticket)
}

type rates struct{ writes, reads float32 }

func (q *scheduler) listening() bool { return q.now-q.lastRead < ticksInTarget }

func (q *scheduler) rates(row *waiting) rates {
	w, r := q.planner.writes.rate(q.now, row.Ref), q.reads.rate(q.now, row.Ref)
	hw, hr := q.planner.writes.history(q.now), q.reads.history(q.now)
	switch estimator {
	case 1:
		w, r = q.oracle(row.Ref)
		return rates{w, r}
	case 2:
		return rates{w + priorCount/hw, r + priorCount/hr}
	case 3:
		return rates{w + priorCount/hw, w + priorCount/hw}
	}
	lw, lr := level(w*hw), level(r*hr)
	id := (lw*levels+lr)*steps + cohortID(row.step)
	q.forecast.move(q.now, row.cohort, id)
	row.cohort = id
	if lw != busy {
		w = q.forecast.cohorts[id].writes.rate
	}
	if !q.listening() {
		r = w
	} else if lr != busy {
		r = q.forecast.cohorts[id].reads.rate
	}
	return rates{w, r}
}

func (q *scheduler) headStart(row *waiting) float32 {
	if row.isNew {
		return 1
	}
	if s := &q.scales[row.Table]; s.drift > 0 {
		return driftPart * row.drift * s.cycles / s.drift
	}
	return 0
}

func (q *scheduler) cost(row *waiting) float32 {
	return max(1, float32(row.bytes)-growth) / q.planner.table(row.Table).weight
}

func (q *scheduler) turn(row *waiting, r rates) tick {
	born, gap := q.born(row), 1/r.writes
	age := (q.now - born).targets()
	room := q.price * q.cost(row) / r.reads
	drift := q.headStart(row) * (gap + areaPart*age*age/(age+gap))
	if indexKind == 1 { // geometric mean
		room = room * room / (drift + 1e-12)
	} else {
		room -= drift
	}
	wait := 2 * room / (gap + sqrt(max(0, gap*gap+2*room)))
	return born + tick(within(wait, -1, 1e3)*ticksInTarget+0.5)
}

func (q *scheduler) Remove(ticket Ticket) {
	if q.byTurn.remove(ticket) {
		row := q.rows.at(uint32(ticket))
		if !q.byAge.wheel.holds(ticket) {
			q.overdue--
		}
		q.byAge.remove(ticket, q.born(row), row.bytes)
		q.forecast.move(q.now, row.cohort, noCohort)
	}
}

func (q *scheduler) Read(now time.Duration, ref Ref, ticket Ticket, count float32) {
	q.now = max(q.now, q.planner.tick(now))
	count = within(count, 0, mostEvents)
	if !q.listening() {
		q.price = 0
		q.reads = meter{started: true, start: q.now - shortestWindow/4}
	}
	q.lastRead = q.now
	q.reads.add(q.now, ref, count)
	if ticket == NoTicket || !q.byAge.wheel.holds(ticket) {
		return
	}
	row := q.rows.at(uint32(ticket))
	if row.cohort != noCohort {
		q.forecast.cohorts[row.cohort].reads.events += count
	}
	if q.price > 0 {
		q.file(ticket, q.turn(row, q.rates(row)))
	}
}

func (q *scheduler) Pop(now time.Duration, bytesPerSecond float64) (Ticket, bool) {
	q.now = max(q.now, q.planner.tick(now))
	if q.now-q.lastPop > dormantAfter {
		q.price = 0
	}
	q.lastPop = q.now
	if q.now-q.forecast.updated >= ticksInTarget/40 || q.price == 0 {
		for i := range q.scales {
			q.scales[i].cycles *= 0.975
			q.scales[i].drift *= 0.975
		}
		q.forecast.update(q.now, q.planner.writes.history(q.now), q.reads.history(q.now), q.listening())
	}
	bound := q.planner.tick(q.planner.bound)
	for range 64 {
		ticket, found := q.byAge.oldest()
		if !found || bound == 0 || recovery == 0 {
			break
		}
		row := q.rows.at(uint32(ticket))
		age := q.now - q.born(row)
		if age < bound && (q.overdue == 0 || float32(age) < lapse*float32(bound)) {
			break
		}
		q.byAge.remove(ticket, q.born(row), row.bytes)
		q.overdue++
		q.shelve(ticket, row)
	}
	if q.overdue > 0 {
		for list := turns + 1; ; list++ {
			if ticket, found := q.byTurn.first(list); found {
				q.Remove(ticket)
				q.price = 0
				return ticket, true
			}
		}
	}
	oldest, found := q.byAge.oldest()
	if !found {
		return 0, false
	}
	row := q.rows.at(uint32(oldest))
	born := q.born(row)
	if q.price == 0 {
		r, age := q.rates(row), (q.now - born + 1).targets()
		q.price = r.reads * age * (age/2 + 1/r.writes) / q.cost(row)
		q.steered = q.now
	}
	if q.now-q.planned >= 2 {
		q.planned = q.now
		rate := float32(bytesPerSecond * q.planner.tickLength.Seconds())
		need := q.byAge.need(q.now, born, ticksInTarget*97/100) / rate
		q.share = within((need-rampFrom)/(1-rampFrom), 0, 1)
		if rampFrom < 0 && need > -rampFrom {
			q.share = min(need, 1)
		} else if rampFrom < 0 {
			q.share = 0
		}
		if q.now-born >= ticksInTarget*97/100 {
			q.share = 1
		}
		if q.now-born > ticksInTarget && (bound == 0 || q.byAge.need(q.now, born, bound*97/100)/rate < 1-reserve) {
			q.share = 1 - reserve
		}
	}
	ticket := oldest
	if q.share < 1 && q.credit <= 0 {
		ticket = q.next(oldest)
		q.credit += q.share * float32(q.rows.at(uint32(ticket)).bytes)
	} else {
		q.credit = max(0, q.credit) - (1-q.share)*float32(row.bytes)
	}
	row = q.rows.at(uint32(ticket))
	if !row.isNew {
		r, s := q.rates(row), &q.scales[row.Table]
		s.cycles += r.reads * ((q.now - q.born(row)).targets() + 1/r.writes)
		s.drift += r.reads * row.drift
	}
	q.Remove(ticket)
	return ticket, true
}

func (q *scheduler) next(oldest Ticket) Ticket {
	for range 64 {
		ticket, filed, _ := q.byTurn.earliest()
		row := q.rows.at(uint32(ticket))
		turn := q.turn(row, q.rates(row))
		if min(turn, q.now+horizon) > max(tick(filed), q.now) {
			q.file(ticket, turn)
			continue
		}
		q.wait += (max(q.now, turn, tick(filed)) - q.born(row) + 1).targets()
		lag := (q.now - max(turn, tick(filed))).targets()
		if relative > 0 {
			lag /= ((max(q.now, turn, tick(filed)) - q.born(row)).targets() + relative)
		}
		q.lag += lag
		q.pops++
		if elapsed := (q.now - q.steered).targets(); elapsed >= steerTime/2 {
			if relative > 0 {
				q.wait = q.pops
			}
			push := within((q.lag-lagAim*q.pops)/q.wait, -1, 1) * min(elapsed/steerTime, 0.5)
			q.price = within(q.price*float32(math.Exp(float64(push))), 1e-15, 1e15)
			q.lag, q.wait, q.pops, q.steered = 0, 0, 0, q.now
		}
		return ticket
	}
	return oldest
}
