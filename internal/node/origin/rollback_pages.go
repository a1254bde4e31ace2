package origin

import (
	"maps"
	"sync"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

// pieceBytes is above the size of any page but one that ends in a very large version.
const pieceBytes = 4 * restoreStepBytes

// openPages keeps the large page that each group is restoring from. A Stop says only which versions are done, and one request may have
// deleted gigabytes, which take a thousand steps to restore. Each would otherwise read all of them again. A new leader starts the page over.
type openPages struct {
	mu    sync.Mutex
	pages map[pageOwner]*openPage
}

type pageOwner struct {
	group int
	pin   undo.Pin
}

// openPage is what is left of the page at which a Stop stands.
type openPage struct {
	owner            pageOwner
	recalled, undone row.Version
	pieces           []undo.Page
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

// inPieces answers with the page's next piece, and reads the page first if it is empty.
func (p *openPage) inPieces(source undo.Source) undo.Source {
	return func(query undo.Query) (undo.Page, error) {
		if len(p.pieces) == 0 {
			page, err := source(query)
			if err != nil {
				return page, err
			}
			p.pieces = page.Split(query.After, pieceBytes)
		}
		return p.pieces[0], nil
	}
}

// keep puts a page back. pieceDone says that the step found nothing more to restore in its piece.
func (o *openPages) keep(page *openPage, pieceDone bool) {
	if pieceDone {
		page.pieces = page.pieces[1:]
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
