package origin

import (
	"maps"
	"sync"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

// openPages keeps each group's place inside the version that it is restoring. A Stop says only which versions are done, and one request may have
// deleted gigabytes, which take a thousand steps to restore. Each would otherwise read all of them again. A new leader starts the version over.
type openPages struct {
	mu    sync.Mutex
	pages map[pageOwner]*openPage
}

type pageOwner struct {
	group int
	pin   undo.Pin
}

// openPage is the page at which a Stop stands.
type openPage struct {
	owner            pageOwner
	recalled, undone row.Version
	// part is that of the query, and page its answer, or nil until it has been read.
	part uint64
	page *undo.Page
	// continues says that the page lies inside one version, and ends before that does.
	continues bool
}

// resume takes out the page that a group's last step kept, or returns an empty one if the Stop has moved on.
func (o *openPages) resume(group int, pin undo.Pin, stop ledger.Stop) *openPage {
	o.mu.Lock()
	defer o.mu.Unlock()
	owner := pageOwner{group, pin}
	page := o.pages[owner]
	delete(o.pages, owner)
	if page == nil || page.recalled != stop.Recalled || page.undone != stop.Undone {
		return &openPage{owner: owner, recalled: stop.Recalled, undone: stop.Undone}
	}
	return page
}

// from answers with the page, and reads it first if need be.
func (p *openPage) from(source undo.Source) undo.Source {
	return func(query undo.Query) (undo.Page, error) {
		if p.page == nil {
			query.Part = p.part
			page, err := source(query)
			if err != nil {
				return page, err
			}
			p.page, p.continues = &page, page.Through == query.After
		}
		return *p.page, nil
	}
}

// keep puts a page back. pageDone says that the step found nothing more to restore in it.
func (o *openPages) keep(page *openPage, pageDone bool) {
	if pageDone && page.continues {
		page.part, page.page = page.page.Part, nil
	} else if pageDone {
		return // the Stop moves on
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pages == nil {
		o.pages = map[pageOwner]*openPage{}
	}
	o.pages[page.owner] = page
}

func (o *openPages) forget(pin undo.Pin) {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.pages, func(owner pageOwner, _ *openPage) bool { return owner.pin == pin })
}
