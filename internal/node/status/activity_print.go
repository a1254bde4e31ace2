package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// tablesShown keeps the text short with a thousand tables. The JSON has them all.
const tablesShown = 12

// ActivityDigest is the tables that most need a look, in words, for the command and the page.
type ActivityDigest struct {
	Headings []string       `json:"headings"`
	Lines    []ActivityLine `json:"lines"`
	// Note says how the lines were chosen, if some tables were left out.
	Note string `json:"note,omitempty"`
}

// ActivityLine is one table of an ActivityDigest. It has a cell for each heading.
type ActivityLine struct {
	Name  string `json:"name"`
	Cells []Cell `json:"cells"`
}

// Cell has one figure, or one for each region or link with the highest first. It has none if nothing is known.
type Cell struct {
	Texts   []string `json:"texts,omitempty"`
	highest float64
}

func (c *Cell) add(value float64, text string) {
	if value > c.highest {
		c.highest = value
		c.Texts = slices.Insert(c.Texts, 0, text)
	} else {
		c.Texts = append(c.Texts, text)
	}
}

func (c Cell) first() string {
	if len(c.Texts) == 0 {
		return "-"
	}
	return c.Texts[0]
}

// DigestActivity has lines for at most so many tables.
func DigestActivity(tables []*freshetv1.TableActivity, most int) ActivityDigest {
	digest := ActivityDigest{Headings: []string{"Rows", "Bytes", "Published", "Last publish", "Read staleness", "Of a link", "Not found"}}
	for _, table := range tables {
		digest.Lines = append(digest.Lines, ActivityLine{table.Name, cellsOf(table)})
	}
	if len(tables) > most {
		digest.Lines = outstanding(digest.Lines, most)
		digest.Note = fmt.Sprintf("These %d of %s tables are the highest in some column.", most, humanize.Comma(int64(len(tables))))
	}
	return digest
}

func printActivity(w io.Writer, tables []*freshetv1.TableActivity) {
	if len(tables) == 0 {
		return
	}
	digest := DigestActivity(tables, tablesShown)
	header := "ACTIVITY OF\t" + strings.ToUpper(strings.Join(digest.Headings, "\t"))
	printTable(w, header, digest.Lines, func(line ActivityLine) string {
		texts := []string{line.Name}
		for _, cell := range line.Cells {
			texts = append(texts, cell.first())
		}
		return strings.Join(texts, "\t")
	})
	if digest.Note != "" {
		fmt.Fprintln(w, digest.Note, "--json lists each.")
	}
}

// outstanding keeps the highest line of each column, then the second highest, and so on until it has so many.
func outstanding(lines []ActivityLine, most int) []ActivityLine {
	rankings := make([][]ActivityLine, len(lines[0].Cells))
	for column := range rankings {
		rankings[column] = slices.SortedStableFunc(slices.Values(lines), func(a, b ActivityLine) int {
			return cmp.Compare(b.Cells[column].highest, a.Cells[column].highest)
		})
	}
	chosen := map[string]bool{}
	for rank := range lines {
		for column, ranking := range rankings {
			if len(chosen) < most && ranking[rank].Cells[column].highest > 0 {
				chosen[ranking[rank].Name] = true
			}
		}
	}
	for next := 0; len(chosen) < most; next++ {
		chosen[lines[next].Name] = true
	}
	return slices.DeleteFunc(lines, func(line ActivityLine) bool { return !chosen[line.Name] })
}

func cellsOf(table *freshetv1.TableActivity) []Cell {
	var rows, bytes, rate, last, staleness, links, notFound Cell
	if table.Rows != nil {
		rows.add(float64(table.GetRows()), humanize.Comma(int64(table.GetRows())))
		bytes.add(float64(table.GetBytes()), humanize.Bytes(table.GetBytes()))
	}
	rate.add(table.PublishedRowsPerSecond, rateText(table.PublishedRowsPerSecond))
	if table.PublishedAgo != nil {
		last.add(table.PublishedAgo.AsDuration().Seconds(), Age(table.PublishedAgo)+" ago")
	}
	for _, link := range table.Links {
		links.add(link.BudgetShare, fmt.Sprintf("%s %s -> %s", shareText(link.BudgetShare), link.From, link.To))
	}
	for _, in := range table.Regions {
		if in.ReadStaleness != nil {
			staleness.add(in.ReadStaleness.AsDuration().Seconds(), Age(in.ReadStaleness)+" "+in.Region)
		}
		if in.NotFoundShare != nil {
			notFound.add(*in.NotFoundShare, shareText(*in.NotFoundShare)+" "+in.Region)
		}
	}
	return []Cell{rows, bytes, rate, last, staleness, links, notFound}
}

func rateText(perSecond float64) string {
	if perSecond > 0 && perSecond < 10 {
		return fmt.Sprintf("%.1f/s", perSecond)
	}
	return humanize.Comma(int64(perSecond+0.5)) + "/s"
}

func shareText(share float64) string {
	if share > 0 && share < 0.001 {
		return "<0.1%"
	}
	return fmt.Sprintf("%.1f%%", 100*share)
}
