package catalog

import "fmt"

// mostChoices keeps a message within the 8 KiB that gRPC clients allow a status. A longer one loses its code.
const mostChoices = 12

// Choices shortens a list of names for an error that offers them.
func Choices(names []string) []string {
	if len(names) <= mostChoices {
		return names
	}
	return append(names[:mostChoices:mostChoices], fmt.Sprintf("%d more", len(names)-mostChoices))
}
