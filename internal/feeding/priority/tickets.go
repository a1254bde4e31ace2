package priority

import "github.com/larkfeed/freshet/internal/storage/paged"

// byTicket holds what a queue knows of each waiting row. That is the zero value for any other ticket.
//
// Feeds share their tickets. While one region is cut off, most tickets are its alone,
// so the other regions' queues free every page on which they have no row.
type byTicket[T any] struct {
	paged.Array[T]
	pages []pageUse
}

type pageUse struct {
	rows int32
	// added says that a row has been added since the last trim.
	added bool
}

// add returns the place for a row that begins to wait.
func (b *byTicket[T]) add(ticket Ticket) *T {
	page, _ := paged.Locate(uint32(ticket))
	for page >= len(b.pages) {
		b.pages = append(b.pages, pageUse{})
	}
	b.pages[page].rows++
	b.pages[page].added = true
	return b.At(uint32(ticket))
}

// remove undoes an add.
func (b *byTicket[T]) remove(ticket Ticket) {
	var zero T
	page, _ := paged.Locate(uint32(ticket))
	b.pages[page].rows--
	*b.At(uint32(ticket)) = zero
}

func (b *byTicket[T]) prefetch(tickets []Ticket) { paged.PrefetchEach(&b.Array, tickets) }

// trim frees the pages that have fallen out of use, and returns the size of the rest.
func (b *byTicket[T]) trim() (bytes int64) {
	for page, use := range b.pages {
		if use.rows == 0 && !use.added {
			b.Release(page)
		}
		b.pages[page].added = false
	}
	return b.Bytes()
}
