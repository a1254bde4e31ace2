package trust

import (
	"crypto/x509"
	"errors"
	"time"
	"weak"
)

// No node hears of a client's trouble until the client can no longer connect, so a client reports its own.
// python/src/freshet/credentials.py has the same rules.
const (
	watchEvery = 10 * time.Second
	// remindEvery is how often the same trouble is reported.
	remindEvery = time.Hour
	// A certificate with a short life is trouble only in the last of so many parts of it. Renewals begin in the last third.
	partsOfALife = 6
)

// watch is the state between two looks at some credentials.
type watch struct {
	credentials weak.Pointer[Credentials]
	report      func(folder string, trouble error)
	// wasRefused says that the folder could not be used at the last look. One look may find it half copied.
	wasRefused bool
	reported   string
	reportedAt time.Time
}

// Watch reports, now and later, if the certificate is about to end or the folder cannot be read again.
// That goes on for as long as anything else refers to the credentials.
func (c *Credentials) Watch(report func(folder string, trouble error)) {
	if c != nil {
		(&watch{credentials: weak.Make(c), report: report}).look()
	}
}

func (w *watch) look() {
	c := w.credentials.Value()
	if c == nil {
		return
	}
	r, refusal := c.current()
	trouble := r.endsWithin(min(warnBefore, lifeOf(r.own.Leaf)/partsOfALife))
	if w.wasRefused {
		trouble = errors.Join(trouble, refusal)
	}
	w.wasRefused = refusal != nil
	if trouble != nil && (trouble.Error() != w.reported || time.Since(w.reportedAt) >= remindEvery) {
		w.reported, w.reportedAt = trouble.Error(), time.Now()
		w.report(c.folder, trouble)
	}
	time.AfterFunc(watchEvery, w.look)
}

// lifeOf leaves out the backdating, which a short certificate of another authority does not have.
func lifeOf(certificate *x509.Certificate) time.Duration {
	life := certificate.NotAfter.Sub(certificate.NotBefore)
	if life > backdating {
		return life - backdating
	}
	return life
}
