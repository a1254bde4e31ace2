package budget

import "time"

const (
	// Window is the span over which a budget is promised.
	Window = 10 * time.Second

	// Step is how finely an account dates its bytes, and how often a [Limiter] should deal.
	Step = 10 * time.Millisecond

	// catchUp is how much faster than its rate an account may send, to make up
	// for time lost to TCP or the scheduler earlier in the window.
	catchUp = 0.03

	// burst is how much unused time may be spent at once.
	burst = 40 * time.Millisecond

	// settle is how long a rise in rate waits. The rate may have come from a
	// node, or an earlier life of this one, that had run ahead of it. None runs
	// further ahead than catchUp*Window + burst, plus a turn and a socket's queue.
	settle = 500 * time.Millisecond

	// Intake is how many bytes a node may read from a link for each that it may
	// send on it. An acknowledgement is up to a fifteenth of the segment it answers.
	Intake = 12

	steps = int64(Window/Step) + 1
)

// account holds one node to its part of one budget.
//
// Two rules apply. The window rule keeps the promise: bytes sent in the last
// Window, with all that the kernel may yet send unasked, stay within what was
// earned in it. The pace rule spreads the bytes out, and so bounds how far the
// account can be ahead of its rate when that rate passes to another node.
type account struct {
	now  time.Duration
	rate float64 // bytes a second, in force

	next   float64 // the rate from nextAt on; next >= rate
	nextAt time.Duration

	own           float64 // the part of next that no lease moves between nodes
	unborrowed    float64 // next, less what Share.Borrowed adds
	formerHolders int     // as in Share
	gains         []gain  // at least those of the last Window
	inFlight      float64 // wire bytes that were given a turn and are not known to have arrived

	past    [steps]entry // a ring, indexed by step
	balance float64      // earned less spent, over all the steps
	atRisk  float64      // bytes that may still reach the wire without another turn
	pace    float64      // bytes that may be committed now; negative after a turn

	// unanswered is the bytes a second that the kernel may be sending to callers that have no connection.
	unanswered float64

	readUntil time.Duration // when the bytes read so far are paid for
}

type entry struct{ earned, spent float64 }

func (a *account) entry(step int64) *entry { return &a.past[(step%steps+steps)%steps] }

func (a *account) step() int64 { return int64(a.now / Step) }

// advance earns the time up to now.
func (a *account) advance(now time.Duration) {
	a.now = max(a.now, now-Window-2*Step) // older steps would be forgotten anyway
	for a.now < now {
		if a.now >= a.nextAt && a.next > a.rate {
			a.raise()
		}
		boundary := time.Duration(a.step()+1) * Step
		until := min(now, boundary)
		earning := a.earning()
		earned := earning * (until - a.now).Seconds()
		a.entry(a.step()).earned += earned
		a.balance += earned
		unanswered := min(a.unanswered*(until-a.now).Seconds(), earned*mostUnanswered)
		a.spend(unanswered)
		a.pace = min(a.pace+earned*(1+catchUp)-unanswered, earning*burst.Seconds())
		if a.rate > 0 {
			// Bytes count for one Window, however many they were. A larger debt would shut the link for longer.
			a.pace = max(a.pace, -a.rate*Window.Seconds())
		}
		a.now = until
		if until == boundary {
			oldest := a.entry(a.step())
			a.balance -= oldest.earned - oldest.spent
			*oldest = entry{}
			if a.step()%steps == 0 {
				a.recount()
			}
		}
	}
}

// recount adds the balance up afresh. Beside one huge charge, rounding swallows the small sums, which would then be missing for good.
func (a *account) recount() {
	a.balance = 0
	for _, step := range a.past {
		a.balance += step.earned - step.spent
	}
}

// setRate lowers the rate at once, or raises it after the settling time. Of that rate, own needs no lease.
func (a *account) setRate(rate, own float64) {
	if rate > a.next {
		a.nextAt = a.now + settle
	}
	a.next, a.own = rate, own
	if rate <= own {
		a.gains = nil // whatever comes back is a new gain, with gaps of its own
	}
	if rate >= a.rate {
		return
	}
	// The part given up takes its past steps with it, as if its holder had crashed.
	kept := rate / a.rate
	for i := range a.past {
		a.past[i].earned *= kept
		a.past[i].spent *= kept
	}
	a.balance *= kept
	a.pace *= kept
	a.rate = rate
}

// spend records bytes that have reached the wire.
func (a *account) spend(bytes float64) {
	a.entry(a.step()).spent += bytes
	a.balance -= bytes
}

// room is how many more bytes the window rule allows. The oldest step lies
// partly outside the window, so its spending counts and its earnings do not.
func (a *account) room() float64 {
	return a.balance - a.entry(a.step()+1).earned - a.atRisk
}

func (a *account) allows(bytes float64) bool { return a.pace > 0 && a.room() >= bytes }
